# An import took `30001.0` for a new handset

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Cause.** Only scientific notation was refused. The row made a second handset, and left `30001` unlisted, for `--revoke-unlisted` to revoke.
- **Fix.** A new handset or group is refused if it is an integer with a zero fraction, or differs from an existing one only in leading zeros
  or thousands separators. Existing names stay valid, and so does a file that has both spellings of a handset.
- **Rejected.** Refusing every `101.001` would refuse real unit numbers. So a first import still accepts separators and dropped zeros. Tags are not checked.
- **Test.** `TestPlanRefusesNumbersThatASpreadsheetHasReformatted`, which failed on the old code.
- **Cost.** Such a name needs `handset add` or `group create` first.
