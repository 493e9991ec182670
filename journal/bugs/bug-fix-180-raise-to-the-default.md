# fix-180: a restore undid the raise of a closed incident's retention to `default`

- **Found by** an independent tester (a model) of the fixes of restores. It was a regression of operator-87.
- **Cause.** The import does not know the overlay's retention, and took `default` for 24 hours. The backup's 48 hours then replaced a default of 7 days.
- **Fix.** A closed group's retention only rises. So if one copy has `default`, the import keeps the copy that was changed last.
- **Test.** `TestImportKeepsTheLongerRetentionOfAClosedIncident` has the cases with `default`, and failed on the old code. The tester's script passes.
- **Cost.** A raise to or from `default` between two restores prevails over that of the second backup, even if it is shorter.
