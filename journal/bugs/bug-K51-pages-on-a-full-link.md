# K51: with pages, a falling link limit ends holds (open)

- **Found by:** The project's own benchmark ([gateway](../browser-gateway.md)).
- **Symptom:** 200 emulated pages on three servers sent about 10,000 packets per second over loopback, without a violation.
  After `tbf` had limited that to 5,000, no frame arrived for the remaining 14 s, and holds expired.
- **Cause:** Retries keep the link full. Between the 12th and the 17th second, UDP rose from 2,100 to 3,800 datagrams per second,
  while TCP fell from 7,700 to 2,700 segments. The pages' handsets have 2,400 subscriptions. The datagrams' types were not traced.
- **Attempts:** One run each.

  | Change | Holds that ended | Missed bursts |
  |---|---|---|
  | None | 8 | 96% |
  | A gateway's handsets start with only its own server | 10 | 96% |
  | The gateway always counts as congested, which stops its keepalives, probes and listening standbys | 7 | 96% |

- **Session 2:** One stream per gateway, control datagrams in memory and the datagram link changed nothing: 4 holds ended, and 18 presses got `no_quorum`.
  The test offers 5,400 packets per second to a link of 1,500. As an upper bound for shedding, an oracle stopped all audio to pages and declared congestion 0.5 s after the
  limit. The result was the same. By then each page treats the silence as a fault of its own link: it pings, repairs, falls back to TCP and dials again.
- **Not built:** A backoff of the pages for which they need no message, and fewer packets from a talker, whose frames and their acknowledgements alone take about half of that link (estimate).
- **Test:** `TestFallingLinkLimitDuringASurgeOfPagesCostsOnlyAudio`, expected to fail. Like the other tests of `test/nat`, it needs user namespaces.
