# A page stopped hearing its emergency's group when its home group changed

- **Found by** an independent tester (a model), in a browser: after `handset profile --home`, the crew talked in the alarm's group and heard no answer there.
- **Cause.** A page's gateway added the group of an open alarm to the scan only while an incident was selected.
- **Fix.** It does so whatever is selected, and the display says so.
- **Test.** `TestPageHearsTheGroupOfItsOpenAlarmWhateverIsSelected`.
- **Cost.** A page whose user selects another group still hears that one first, until the alarm is acknowledged.
