# operator-6: shares of different epochs stopped all enrollment

- **Found by** an independent tester (a model), of the operator's tools.
- **Shown:** `remove-server` ran while one of the other two servers was down, and the third restarted. Both then ran, and neither could issue a certificate.
- **Cause:** each server replaced its share with one of the new epoch on its own, and only shares of one epoch give the key. The CLI always wrote epoch 0.
- **Fix:** with the new share a server stores the key encrypted with each other holder's earlier share, and deletes that once all servers of that holder
  report the new epoch. `replace-server`, `enroll-server`, `renew-server` and `rotate` read the epochs from the status and write matching files.
- **Rejected:** keeping the earlier share until the others have the new one. The removed server's share would match that disk for as long as any server is down.
- **Test:** `TestRenewalWorksAfterAServerMissedARemoval` and `TestNewKeyFilesMatchARestartedSoleSurvivor`. Both fail with f440436's binary. The tester's script passes.
- **Cost:** with two sites, a removed server's share opens the other site's file while another server of its own site has not replaced the same share. The two
  shares are equal, so no file can serve one and not the other. Files written while no server answers have epoch 0; they match as soon as a server has the key.
