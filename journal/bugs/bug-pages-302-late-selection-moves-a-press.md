# A late answer to Listen or Join moved a later press to another group

- **Found by** an independent tester (a model).
- **Symptom.** With a round trip of 600 ms, a dispatcher chose Listen and then talked in its own group. The last 68 frames went to the alarm's group.
- **Cause.** A selection continues a press in the new group, because it is the user's action. These buttons select only after the servers have added the dispatcher.
- **Fix.** `Session.beginSelection` applies such a selection when no press is in progress, and drops it after a later choice of a group, a call or an emergency.
- **Test.** "a Join that is answered during a later press ..." in `audiences.test.ts`. It does not cover the later choice.
