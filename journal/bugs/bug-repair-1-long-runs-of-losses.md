# repair-1: a long run of losses cost more than 200 ms

- **Found by** the project's own runs, and by held-back workloads with 9 to 32 such losses in a run.
- **Symptom.** With 3% loss in runs of five, a listener lost 13 to 25 frames without any failure.
- **Cause.** About 35 datagrams fitted before the deadline, or 20 NACKs. Then the byte budget of a link without a history was used up,
  and attempts were single probes. One loss in 2,500 outlasts that.
- **Fix.** A recovery phase with one long train. [recovery-phase.md](../recovery-phase.md) has the design, its costs and the failed attempts.
- **The same mistake elsewhere.** A join, a first handshake, and the alarm of a console's last server had 10 to 20 retransmissions within
  their 1 s. Each has a train now. They outlast 30, 25 and 60 losses.
- **Tests.** `loss_run_test.go`, whose runs start at random times and are divided at random between the directions;
  `TestAlarmOfAConsolesLastServerOutlastsARunOfLosses`.
- **Left.** No finite number of datagrams outlasts every run.
