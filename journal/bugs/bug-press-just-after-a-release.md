# A press just after a release stayed in the previous group

- **Found by** a full CI run: `notices.test.ts`, "an incident that opens or closes during a burst".
- **Symptom.** An incident opens during a burst, and the notice says that the next press goes there. A press within milliseconds of the release still went to the previous group: in 13 of 40 runs under load.
- **Cause.** Talk moved at the first tick after the end of the press, which waits for the microphone's last frames. A press before that tick continued the transmission. A stalled page handles a release and a much later press together.
- **Fix.** A press with no other control down first makes the move that the notice has announced. Other pending moves still wait, since the user was not told of them: a timeout applied at that moment could send private speech to a group.
- **Test.** "the next press goes to the announced group, even if the page handles it together with the release". The first test presses at once again.
- **Wrong guess.** That the display only lagged. For a while the first test waited for the free floor, which hid the bug.
