# K93: gaps above 200 ms with 5% loss (partly open)

- **Found by** the project's own [upgrade runs](../upgrade.md): 148 pauses among 832,115 played frames, with either release.
- **Cause.** On a busy host, servers say that they are near their capacity. A listener then sent its first NACK only in the final phase, about 260 ms after a frame was overdue,
  unless a later batch proved the loss. None follows a burst's last batches. Traces of real handsets showed this wait before five of six gaps.
- **Why the simulator differed.** Its servers have unlimited capacity by default: 27,200 bursts had gaps of at most 190 ms. With that flag forced, 12 of 12 seeds had 275 to 300 ms.
  The earlier guess, that batches of four frames were too large, was wrong.
- **Fix.** The limit of 130 ms for the first NACK also applies to such a server, unless its frames have just been late or its link has a queue.
- **Result.** Those seeds gave 136 to 175 ms. Six real servers with 5% loss for 100 s, on a shared host: 18, 40 and 13 gaps before, 0 and 3 after. A pair of runs at a load average near 150 had 21 each.
- **Test.** `TestLossOfLastBatchesFromSaturatedServerCausesNoLongGap`. Its first version used random loss, and had one gap of 219 ms after an unrelated change. That gap was not traced.
- **Cost.** Earlier NACKs to a busy server that falls silent. With three seeds, delay_spikes, lte_trace and server_pauses have the same losses and violations.
  busy_stalls misses 20.1, 18.5 and 13.7% of bursts instead of 21.2, 18.4 and 15.6%, and surge 66.2 and 66.4% instead of 66.1 and 66.3%.
- **Open.** After late frames from such a server, a listener still waits, since its NACKs would lengthen a queue. Pauses of 120 ms give gaps of 263 to 283 ms with 8 of 8 seeds:
  `TestLossAfterPauseOfSaturatedServersCausesNoLongGap` is expected to fail.

## Fixed

A link that has lost datagrams no longer waits for the final phase because of a loaded server's late frames. Its first NACK follows after at most 90 ms.
Only a server's stated backlog postpones it. With 130 ms, one lost NACK gave 203 to 205 ms in 4 of 8 seeds, and with 105 ms in 3 of 12.
`TestLossAfterPauseOfSaturatedServersCausesNoLongGap` is an ordinary test. It costs one NACK for a batch that is 90 ms late on such a link.
