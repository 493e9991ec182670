# operator-82: mode `replace` kept old permissions if the change had over 2,500 members

- **Found by** an independent tester (a model) of the operator's tools.
- **Shown.** The response was 200, but 2,501 members stayed receive-only and limited to priority 1.
- **Cause.** `splitChange` turns a replacement into updates, which keep an omitted permission.
- **Fix.** The parts name the default permissions, as the first already did with the settings.
- **Test.** `TestPartsOfAReplacementResetOmittedPermissions` failed on the old code. The tester's script passes.
- **Cost.** None.
