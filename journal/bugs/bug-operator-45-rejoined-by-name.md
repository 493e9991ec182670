# operator-45: a restore dropped an incident's member that had returned by name

- **Found by** an independent tester (a model), in the tools of operators.
- **Symptom:** a member left a source group and was added to the incident by name. `restore` listed it as added again, and it was no member.
- **Cause:** it kept the backup's selection, which lapsed with the repeated removal from that group.
- **Fix:** an incident's audit entry says which members follow no group or tag, and the correction drops their selections.
- **Failed attempt:** adding the member by name alone. The repetition of its restriction then gave it the selection back.
- **Test:** `TestRestoreKeepsAnIncidentsMemberThatReturnedByName` failed on the old code.
- **Cost:** one field in the audit entry. A member that returned through a source which the backup lacks is lost with that source.
