# fix-51: a server was ready while bursts had one copy, if it had been down past `hold_down`

- **Found by** an independent tester (a model), in the fixes of readiness (operator-4).
- **Symptom.** With two sites, or a full third one, replacing two disks in turn, each after `/readyz`, lost up to 50 of 50 stored bursts.
- **Cause.** During the outage the surviving copy was rewritten without a partner. No record then named the returning server, so
  its peer confirmed the catch-up at once. A stop ignored such records too.
- **Fix.** A partner that is invalid (none, failed or gone) is unverified until a later pass succeeds. While one is, a server confirms
  no catch-up to a caller that could take the second copy, and a stop waits up to 5 s if any server could.
- **Rejected.** Requiring that pass of every caller: a server in the same site, or with a full disk, would never be ready.
- **Tests.** `single_copy_readiness_test.go`; the first two fail without the fix. Both variants of the tester's script keep 50 of 50.
- **Cost.** A returning server is ready only when it has those copies, which arrive at up to 10 MB/s from each peer.
