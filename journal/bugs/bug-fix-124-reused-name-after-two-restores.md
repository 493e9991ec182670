# fix-124: after two restores, a reused name was revoked and had its deleted predecessor's role

- **Found by** an independent tester (a model) of the operator's tools. A new code gave a crew a dispatcher's certificate.
- **Cause.** The older backup returned the deleted handset, revoked, with its own role and expiry and a new access version.
  The import of the latest backup took those for later changes.
- **Fix.** A deleted handset returns with the lower role and the earlier expiry of itself and the name's latest holder. Its record stores
  that holder's in `successor_access`, and the import of a later backup takes them from there. Any change but a revocation clears the field.
- **Test.** `TestRestoresKeepThePrivilegesOfAReusedName`, which failed on the old code.
- **Cost.** It depends on the import's flag of protocol version 3, so an overlay in an upgrade behaves as before.
- **Second fix.** The handset stayed revoked and needed a new code; see [lost-ranges](../lost-ranges.md).
- **Failed attempt.** The field also said whether the holder had access, an explicit revocation cleared that, and the second import ended the revocation.
  The tester's script passed. But between the restores the handset is listed as revoked, so `--revoke-unlisted`, which the command decides, skips it.
  With real servers and the command of `f440436`, a handset that such a roster omitted was enrolled again after the second restore, and renewed its certificate.
  That command skips every state without access, so a new state would not help. Wrong access is worse than a new code.
