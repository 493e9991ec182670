# seeds-1: a join through a cut-off site took 1.3 s

- **Found by** `TestJoinThroughSiteThatWasIsolatedDuringHandoffHearsTheBurst`, with 2 of 20 seeds, and with its own after an unrelated change.
- **Cause.** Both parents were cut off. The standby named servers of other sites after 0.3 s, but only the primary may change a route. The search tried a third cut-off server first.
- **Fix.** While it searches, a listener also enters through a server that an ignored route names.
- **Measured.** In the case that failed, the slowest join of 20 seeds takes 890 ms.
  `delay_spikes` and `busy_stalls` have no violation. With the other fixes of that batch, four LTE seeds have 30, 28, 44 and 20 of P3 (K78), against 19, 32, 39 and 18.
- **Cost:** one more subscription during such a partition.
