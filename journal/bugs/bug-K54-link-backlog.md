# K54, media-2, core-52, K52: a brief excess collapses a limited link

Known from the release's own runs, and from an independent tester (a model), areas audio and core. Earlier attempts: [K54](bug-K54-mass-reconnection.md),
[media-2](bug-media-2-rolling-restart.md), [core-52](bug-core-52-incident-on-limited-links.md).

- **Cause.** A server noticed its link's queue only after it had overflowed. Repairs, probes and second paths for frames that were merely late then kept it full.
- **Fix.** It estimates the queue at every datagram, lets batches share datagrams, and tells talkers and listeners. Notices and a stopping server's redirects yield.
  [link-backlog.md](../link-backlog.md) has each step. Nothing changes on a link without a known limit.
- **Tests.** `link_backlog_test.go` in `internal/testing/scenario`.
- **Cost.** During a backlog, frames arrive up to about 110 ms later, repair is weaker, a message between servers waits up to 20 ms, and a talker leaves a failed server after 500 ms.
  A surge with 1% loss lost 29 and 34 listener-frames, against a mean of 12. Batches and their acknowledgements have a new flag, which protocol version 2 ignores.

| Simulation | Seeds with violations before | After |
|---|---|---|
| K54 | 8 of 8 | 0 of 12 |
| media-2 | 8 of 8 | 0 of 3 |
| core-52, 450 members | 8 of 8 | 0 of 4 |

The real runs `k54-failure-in-surge.sh` and `core-52.sh` pass, once each. `TestFullLinksRecoverDuringASurge` passes with seeds 1 to 8 before and after, so its earlier failures were not traced.
Its runs now end no hold instead of 4, and have 2 `no_quorum` instead of 118.

**K52 is still open.** When the limit halves, the admitted calls alone offer 3,000 packets/s to 2,500, and the prediction uses the old rate, so only the peers' timestamps show the queue.
In four seeds, `no_quorum` fell from 338 to 123 and ended holds from 29 to 22. Treating every backlog as a full link for 2 s left 5 ended holds, but handsets then
get almost no repair on a lossy link.
