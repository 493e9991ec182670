# The console hid acknowledged alarms

- **Found by** an independent tester (a model).
- **Symptom.** It showed the oldest two in 210 px, a tile lost its badge, and New incident had no room.
- **Cause.** A fixed height, and a badge only for open alarms.
- **Fix.** They are listed newest first in up to 45% of the height, give way to a dialog's list, and mark their tile.
- **Test.** `alarm_resolution.test.ts`: "acknowledged alarms are listed newest first".
