# dispatch-23, design-8: a voice message reached a later group of the same name

- **Found by** a code review (a model), and an independent tester (a model).
- **Symptom.** A contractor in a second incident `fire` got the message for the first.
- **Cause.** The request named only the group.
- **Fix.** It carries the version of the membership in the talker's profile at the capture, which must be one of the present group. Without one, as from older handsets, the capture time must not precede the group's creation.
- **Tests.** `TestVoiceMessageReachesNoLaterGroupOfItsName`.
- **Wrong guess.** The capture time alone seemed enough. A talker without coverage can record for the old incident after the new one has opened.
