# An import lifted restrictions and revoked a fleet without a confirmation

- **Found by** an independent tester (a model), on real processes. A lifted `receive-only` showed as "1 modified", two rows could revoke 1,991 handsets, and a contractor inherited a member's groups.
- **Cause.** The plan did not separate the changes that a stale or partial file causes by accident.
- **Fix.** `Plan.Confirmations` names them, and nothing applies without `--confirm`.
- **Test.** `TestImportAppliesNothingDoubtfulUntilItIsConfirmed`.
- **Cost.** A script that makes such changes on purpose needs the flag. A limit of a tenth would also catch a file that was cut off late, but would stop scripts that revoke a season's crews on purpose. So it is half of the roster.
