# gateways-15: Mumble's presence was outdated or unknown

- **Found by** an independent tester (a model).
- **Symptom.** An app without coverage was listening for 30 s, and reached by incidents. After a logout, `heard` was `unknown` (gateways-23).
- **Cause.** Only the connection's end changed the state, and then the handset declared other instances.
- **Fix.** 11 s of silence mean offline, and an incident is joined once the app has its channel. The logout of an app in contact is reported.
- **Tests.** `TestSilentAppIsNotListening`, `TestBurstsAtAndAfterALogoutAreMissed`.
- **Cost.** After a timeout the answer stays `unknown`, because the user may be at another gateway.
