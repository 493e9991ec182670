# fix-191: a redial discarded the rest of an emergency in a group without recording

- **Found by** an independent tester (a model), in the recent fixes.
- **Symptom.** Listeners heard frames 54 to 140 of 54 to 450.
- **Cause.** A new call ends the hold of the one that it replaces, whose backlog went only to the recording.
- **Fix.** The backlog of an emergency hold becomes queued speech again, which the new call sends. The handset does not know whether a group is recorded, so this applies to all groups.
- **Test.** `TestEmergencyBacklogIsSentLiveAfterARedial`, which failed before. The tester's script misses no frame.
- **Cost.** The rest is a second emergency burst, which pre-empts a talker that was granted between the two. For up to 1 s it is in neither file.
- **Limits.** The backlog of any other hold, also that of withdrawn speech, is still only recorded.
