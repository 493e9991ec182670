# operator-70: a revoked device that renewed before `restore` kept its access

- **Found by** an independent tester (a model) of the operator's tools.
- **Cause.** The empty new servers approved the renewal of any certificate of the old overlay. The new one was dated after the backup's revocation, and kept a role that the backup lacks.
- **Fix.** A certificate from before `servers_valid_from` is renewed only once its range has published the restored roles, or has the record of its enrollment. Until then the answer is 503, and handsets retry.
- **Rejected.** Waiting only for a generation above zero. The roles follow about a second later, and an overlay on which an operator has set `servers_valid_from` could never renew.
- **Tests.** `TestCertificateOfAReplacedOverlayIsRenewedOnlyAfterTheRestore` failed on the old code. Also `TestEnrolledHandsetIsRenewedAfterItsOverlayHasRevokedEarlierServers`.
- **Cost.** If no backup is restored, the old handsets need new codes before their certificates expire.
