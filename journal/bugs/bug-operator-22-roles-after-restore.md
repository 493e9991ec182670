# operator-22: after a restore onto new servers, handsets shown as crew were operators

- **Found by** an independent tester (a model), in the tools of operators.
- **Cause:** without an entry in the revocation list a certificate's own role applied, also one from after the backup.
- **Fix:** in an overlay that replaces another, each restored range lists its dispatchers and operators, and then one entry
  that makes every other earlier certificate crew. The first operator is exempt. In any rolled-back range, a new handset's role is listed.
- **Rejected:** listing every crew member, which is 400,000 entries on each server; and demoting from the overlay's start,
  which would lock out an operator between the import of its range and the listing of its role.
- **Tests:** `TestCertificateOfAReplacedOverlayHasTheRestoredRole`, `TestNewHandsetOfARestoredRangeHasItsRoleWithAnUnknownCertificate`.
- **Cost:** one entry per range and privileged handset. Adding a handset to a rolled-back range needs range 0.
