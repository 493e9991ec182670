# K51: with pages, a falling link limit ends holds (open)

- **Found by:** The project's own benchmark ([gateway](browser-gateway.md)).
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

- **Not built:** One set of subscriptions for each gateway instead of each page.
- **Test:** `TestFallingLinkLimitDuringASurgeOfPagesCostsOnlyAudio`, expected to fail. Like the other tests of `test/nat`, it needs user namespaces.
