# sip-2: key 9 in an `application/dtmf` INFO got 200 and raised no alarm

- **Found by** a search of the gateway for lost emergencies, and shown on real processes.
- **Cause.** Only the `Signal=` form was parsed, and any other INFO is confirmed.
- **Fix.** A body that starts with a bare key or event code is a key too.
- **Test.** `TestParseDTMFRelay`.
- **Cost.** None.
