# A paused replay took Talk out of an emergency

- **Found by** an independent tester (a model), on a page and on Mumble. The fix that made a second replay answerable had caused it.
- **Cause.** A burst counted as new 10 s after its last frame. An emergency's speech of that length pauses a replay, whose next frame then moved Talk to the call.
- **Fix.** That rule does not apply while an emergency is unacknowledged.
- **Test.** The vector "a replay that resumes after a long emergency leaves Talk there", for Go and the page.
- **Open.** After another pause of that length, the replay still takes Talk, with the usual announcement. Each client would have to report a replay's start.
