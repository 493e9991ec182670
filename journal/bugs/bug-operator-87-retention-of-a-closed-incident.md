# operator-87: after an older backup, the latest one did not restore a closed incident's raised retention

- **Found by** an independent tester (a model) of the operator's tools.
- **Shown.** A closed incident's retention was raised between two backups. After both were restored onto new servers, a talker's late upload was refused.
- **Cause.** A raise keeps a closed group's version, and an import preferred the present copy of equal version, which came from the older backup.
- **Fix.** The import keeps the copy with the longer retention. Its first version caused [fix-180](bug-fix-180-raise-to-the-default.md).
- **Test.** `TestImportKeepsTheLongerRetentionOfAClosedIncident` failed on the old code. The tester's script passes.
- **Cost.** The fix needs protocol version 3.
