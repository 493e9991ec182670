# operator-1: an incident lost the members of a restored group

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** handsets' records kept later tombstones.
- **Fix:** `restore` and `recover` resend missing memberships.
- **Test:** `TestRestoredGroupReturnsToHandsetRecords`, written after the fix.
- **Cost:** two listings per restore; protocol version 3.
