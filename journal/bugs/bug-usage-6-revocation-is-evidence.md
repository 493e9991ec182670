# `heard` said that a revoked handset may have heard later bursts

- **Found by:** an independent tester (a model).
- **How it showed:** `unknown`, minutes after the revocation.
- **Cause:** Only a revocation near the burst was used, and only as a doubt.
- **Fix:** A revocation or an expiry at least 15 s before the burst gives `offline`, also after a later enrollment. That does not apply to a fallback group, whose server may be cut off.
- **Test:** `TestRevokedHandsetWasOffline`, `TestHandsetWasRevokedOnlyUntilItsNextEnrollment`.
- **Cost:** None.
- **Failed attempt:** the first version trusted the date. Random seed 5300174 dated a revocation before a burst that the handset had played, so a later state or a changed clock now cancels the evidence (`TestRevocationThatALaterStateContradictsIsNoEvidence`).
