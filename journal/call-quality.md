# Call quality as handsets report it

Replaces no entry.

## Problem

Servers exported what they sent, not what was heard. Only the benchmark's checker knew the missed-burst rate. The reports
may add no datagram, so they travel in the registration refresh and in the deregistration.

## Counting once

When a refresh goes unanswered, the handset cannot know whether the request or the response was lost. The first two options
were rejected without being built; the figures are from the test below.

| Option | Consequence |
|---|---|
| Cumulative counters, differenced by the registrar | A new registrar has no baseline, and drops exactly the misses of the outage that caused the change |
| Repeat an interval to any registrar | Counts twice after a lost response |
| An interval names its first registrar, which removes duplicates by ID. Others count it only while that server is down | 283 of 286 pairs reported: the rest waited for a registrar to which the handset did not return |
| The same, ending no interval while disconnected | 272 of 286, with loss in runs of three |
| The same, and a new registrar forwards the interval to the first, in the datagram of its next heartbeat | 286 of 286. Chosen |

What remains: a forwarded interval is lost with its heartbeat, or if the first registrar is of an earlier release. An
interval counts twice if its acknowledgement is lost and the server that counted it then fails, restarts or is cut off,
or was a substitute that the handset leaves.

## Other choices

- Sites that the overlay does not have share one label, so a handset cannot create series.
- Buckets have no sums: no alert uses a mean.
- The checker counts a refused press as missed by all listeners. No listener can know of it, so the talker reports it as a failed press.
- A gateway's frame delay omits the page's link and buffer, so pages report none.

## Check

`TestReportedQualityMatchesChecker` runs 12 handsets at 10% loss and cuts four off for 24 s. It requires the
checker's exact numbers of pairs, missed pairs, grants and played frames, plus the 24 pairs of the outage, which the
checker does not expect.
