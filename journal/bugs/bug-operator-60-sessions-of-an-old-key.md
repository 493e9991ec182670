# operator-60: a session outlived the trust in its CA key

- **Found by** an independent tester (a model), in the operator's tools.
- **Symptom.** A handset that stayed connected through all three steps of a rotation kept talking, and renewed its certificate under the new key.
- **Cause.** A certificate's issuer was checked only in the handshake.
- **Fix.** An identity names its issuer. A server closes the inbound sessions of a key when it stops trusting it, and every node's periodic check treats them as expired.
  A dialed session first gets the chance to show a renewed certificate.
- **Test.** `TestAuthorityRotationEndsTheSessionsOfTheOldKey` fails without the check. The original script passes.
- **Cost.** Four bytes per identity. A handset that missed a step is disconnected at the third.
- **Changed test.** `TestCommandsOfOperationsPage` relied on the bug: its handsets talked through the rotation without renewing. They now renew after each step, as the page says. Its limits are unchanged.
