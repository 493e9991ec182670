# K85: pages on lossy links have gaps above 200 ms (open without UDP)

- **Found by:** The project's own benchmark.
- **Symptom:** `pages_cost.json` for 90 s on six servers, with 1% loss in runs of two, two additions and two drains, gave the first row below.
- **Cause:** TCP holds back the frames behind a lost segment. The single gaps were not traced.
- **Attempt:** A standby that always listens, so that a frame is late only if both connections stall. Each row is one run of emulated pages
  on a shared machine with a load average above 40, so only the absence of a cure is significant.

  | Standby | Violations of P3, P4 | Missed bursts | Longest gap |
  |---|---|---|---|
  | Listens when the primary is late (kept) | 2, 4 | 0.56% | 379 ms |
  | Always listens | 1, 5 | 1.17% | 268 ms |

- **Fix (session 2):** [datagrams beside the WebSocket](../page-link.md), tested by `web/e2e/datagrams.test.ts`. A page without UDP or WebRTC still has the gaps.
- **Test:** `web/e2e/known_issues.test.ts`, expected to fail. It stalls the page's WebSockets for as long as two retransmission timeouts
  would, because a test cannot drop the kernel's segments without privileges.
