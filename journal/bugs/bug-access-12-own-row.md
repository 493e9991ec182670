# access-12: the importer's own row left an import half applied

- **Found by** an independent tester (a model), in access control.
- **Cause:** only the server checked, per batch, that an operator does not lock itself out. The same held for the limit of a group's size.
- **Fix:** the plan is checked against both rules, and the line is named.
- **Tests:** `TestImportChecksTheImportersOwnRowFirst`, which was an expected failure, and `TestCheckNamesTheRowThatExceedsTheGroupSize`.
