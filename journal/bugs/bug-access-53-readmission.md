# access-53: `incident add` skipped a contractor that was admitted again

- **Found by** an independent tester (a model), in access control.
- **Cause:** a deletion removes the handset by name, which excluded that name from the incident.
- **Fix:** the deleted record forgets its selections and sends a last lapse, which ends the exclusion.
- **Rejected:** a derived removal. A lapse in transit would add the deleted handset again.
- **Test:** `TestDeletionExcludesNoLaterHandsetOfThatNameFromAnIncident` failed on the old code. The tester's script passes.
- **Cost:** one field, and one delivery per group of the handset. A dispatcher's exclusion also ends with the handset.
