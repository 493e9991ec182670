# What a burst is, and where it is

This replaces the hold records, broadcast lookups and per-burst repair of [recording-storage.md](recording-storage.md), and the polling and
the window of [recording-catch-up.md](recording-catch-up.md).

## Problem

Each replica inferred a burst's definition from the log and its own clock, and a lookup guessed from the replicas' answers whether to ask
every server. A replica that had only noted the hold looked like proof of an empty burst, so a stored burst got 404 after its range moved.
The other guess made every poll of every listener a broadcast. The simulator saw neither, because it counted copies and never fetched one.

## Options

| Question | Option | Verdict |
|---|---|---|
| What authenticates a ticket? | The controller's signature | Rejected: its certificate does not outlast a key rotation |
| | An HMAC key in the floor's state | Chosen. Each grant carries the key, so replicas that applied earlier grants as `e83e423` converge |
| What of a talker without a ticket? | Every replica stores every hold | Rejected: a third write per burst |
| | The leader stores an expired hold as an empty burst | Chosen. Only those holds lead to late uploads |
| Where is the index? | Soft state that each new replica collects | Rejected: every start would contact every server |
| | A third state machine of the range, to which the stores publish | Chosen. An interval reserves 256 tokens, so few bursts cost a command. A snapshot omits the empty index, so `e83e423` accepts it |
| How does a listener learn of a late upload? | A revision in each refresh | Rejected: each change would repeat the query for every open token |
| | A count of amendments and the latest one's token | Chosen. Only a listener that is two behind queries all |
| What does repair compare? | Digests computed by a scan | Rejected: linear in the archive |
| | Sums per partner and hour that each commit updates, then a scan of the differing hours | Chosen: 1.2 s for 10 GB, of which 1 s is a fixed delay |
| Where are receipts? | One key each, on the server that got it | The old way: lost by a drain |
| | A mergeable set per burst, stored like a burst | Chosen. Repair, drain, retention and the index need no second mechanism |
| When is a receipt acknowledged? | Always after the commit | Rejected: a further datagram per listener and burst |
| | At once if it says "played live" | Chosen: its loss gives `unknown`. The loss of a join or a replay would give a false answer |

A killed talker and a cancelled press cost 371 to 380 calls in 41 s before, and polling went on. They now cost 54 on 6 servers and 46 on 300, and then none.

## What the check of `heard` found

The random scenarios now compare each answer with what the handset played. 33 of the first 300 failed.

- Most had a handset that restarted during a burst and reported only its second run. The first fix compared the times of its joins at the
  servers, and left 22: joins get lost, and the scenarios step wall clocks by an hour. The handset now marks such a count as a lower bound itself.
- The answer that a burst is complete overtook its last live frames. The receipt now waits for one frame lifetime.
- A joiner played the end of a hold that its parent had already called ended.
- Reporting partly played bursts at `Close` fixed one seed and broke five, until those counts became lower bounds too.

Answers that follow from the time at which a handset left still depend on the servers' clocks, and the check skips them after a step.
Ordering those states by token fails when no burst lies between a close and the next join.

## What later seeds found

- Servers passed a notice on to the servers that watched the burst. Three that watched each other queried and notified without end. Only
  the server on which the burst changes now sends one.
- A server that lost its replica called a hold ended, and a listener stopped waiting too early. The settling time now counts from the
  refresh or token that confirms the end, and from the last live frame.
- One seed in 3,000 had a restarted handset whose first parent named an outdated token. Listings now carry the age of a burst on a
  replica's monotonic clock, which the handset compares with its own run time.

## The window

Downloads delay live frames when a link slows down, and a smaller window delays the catch-up. `lte_trace.json` with seeds 2, 3 and 4, on a
draft of the byte-bounded repair:

| Datagrams with and without live audio | P3 violations | Catch-up p99 in ms |
|---|---|---|
| 16, 32 | 202, 109, 29 | 1,901, 1,835, 2,109 |
| 8, 32 | 203, 88, 24 | 1,913, 1,906, 2,059 |
| 8, 16 | 188, 59, 21 | 2,013, 1,978, 2,059 |
| 3, 32 | 202, 60, 24 | 2,146, 2,169, 2,409 |
| 3, 8 | 177, 43, 21 | 2,494, 2,588, 2,670 |

8 and 24 is the smallest that met 2 s, with 1,931 and 1,960 ms for seeds 2 and 4 without that draft. Separate windows for each transfer, with
whole windows repeated after a timeout, gave 1,699 ms. Neither a higher minimum nor a faster end of probing recovered that difference.

## Cost

Frames are collected in their stored format in pooled buffers, the local copy bypasses the loopback, and the transport reuses its
large buffers. Alternate runs gave 7 to 17% more CPU than a build without recording. `benchmarks/recording_cost.sh` runs both
builds at once instead, so that they share the host's noise:

| Change | 6 servers | 30 servers |
|---|---|---|
| Before | 6.1, 10.2%; 8.9% on a disturbed host | 4.1, 6.1%; one invalid run |
| Replicas publish their own intervals after 5 minutes instead of 20 s, which removes 12% of all Raft appends | 5.2, 5.7, 6.3% | 6.1, 6.3, 7.4% |

The first row had runs of 35 s and the second of 45 s, so only the count of appends shows that gain. The target of 5% is missed, and no single cost remains:
in a profile the receipts take 0.7% of the CPU time, commits 0.8%, live frames and refreshes 0.4% each, and lookups about 1%. Datagrams grow by 2%, of which
the second copy is over half. Caching complete listings for 3 s saved 0.03 of 114 datagrams per listener and burst, and was dropped.

## Partitions

| Finding | Cause | Fix |
|---|---|---|
| Catch-up p99 of 9.5 s on `lte_trace.json` with an isolated site | The isolated server acknowledged each upload before it refused it. That reset the count which selects the next server | Only progress resets it, and the refusing server is skipped: 3.2 s in a smaller workload that had 10.9 s. Most of the rest is the wait for the silent store |
| An isolated server returned 336 of 594 frames of a stored burst | An incomplete copy counted as the answer | It is refused if the silent servers span two sites. Refusing for any silent server would hide incomplete bursts during a site's outage |
| Seeds 51007720 and 51027244: a listener never learned of a late upload | A replica that had just returned still showed the hold, and called the burst awaited | Awaited now means within 2 s of a timely frame, which needs no replica |
| Seed 64001612: a burst during a slow join was never reported | Its controller's clock was an hour behind, and replicas that had just restarted stated no age | They state a lower bound, which can only add a notice |
| Seed 51063273: `heard` counted 3 of 4 played frames | A slow join and a backlog opened two ranges for one token | The backlog takes its token from the join's range |

## Restarts under a wrong wall clock

Seeds 9002465 and 9006483 (2 of 12,457) had a restarted handset that reported `offline` for a burst that its earlier run had played:
the first parent's token was outdated, no replica had a true age, and a wall clock was an hour off, beyond the minute that the date check
covered. The check now asks for evidence instead: a count is exact only if the burst is dated within this run or follows its first live audio.
Asking the leader for the first token would also do, at the cost of a read per join.

## Session 3: a grant that arrives late (seeds-17)

Seed 9710762 (at 0e30c2d4) fails with `unrecovered_burst`. The grant of token 2 was proposed at 7.85 s, for a queued talker that was paused, and defined the burst with the
group's version of that time. A removed member was added again at 8.27 s. The leader then paused, the range had no majority until 15.10 s, and the next leader offered the same grant
for a new lease. The first frame followed at 15.28 s. The member played 233 of 369 frames. The burst was stored whole, but every listing omitted it, so the
handset treated it as one that it had joined in the middle: no `EventBurstMissed`, and no replay.

The access rule ("a member from the grant") holds if the grant is its commit. But that handset was a member for 7 s before the talker had its grant, so
the checker stays as it is. Without a server's fault the window is one lease; each change of the leader extends it. The burst's date is early by the same time.

| Option | Why it was not built |
|---|---|
| Define the burst again when the grant is delivered | A new leader cannot know whether its predecessor delivered the ticket, so one token could have two definitions |
| End an untaken grant whose group has changed, and grant again with a new token | The likely fix. It must wait out the earlier lease and keep the request's position, so it needs a new log command and an extension of `spec/grant.pml`. There was no time for that |
| Entitle by the date of the first frame | It bases access on a talker's statement and on wall clocks, where it now needs neither |
| Report each unlisted burst with lost frames as missed | The application could not fetch it, and every member that is added during a burst would get the event |
| Excuse it in the checker | A history does not show the commit, so it would excuse every removal since the press |

## Session 4: the version at the first frame (seeds-17, fixed)

The "likely fix" above was a wrong guess. In the test, the leader has sent the grant before the member is added, and the paused talker takes it later,
within its lease. No command can take that back. The missing fact was who could hear the first frame. The replica that accepts frame 0 in time now
stores its group's version in the burst, if that differs from the grant's, and access and `heard` use it. This needs no clock, no command and no change
to a lease, and it entitles only a member that could hear the whole burst live. `TestMemberAddedBeforeADelayedGrantArrivesCanReplayItsBurst` was expected to fail.

If frame 0 reaches no replica in time, or that replica crashes before the burst is stored, the grant's version applies as before.

## Not done

- The second copy is 13 datagrams per burst. A stream with segmentation offload would save most of that.
- The index keeps one entry for each group and each server that ever stored it.
- No scrub reads old audio in the background.
