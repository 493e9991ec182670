# Floor control

Problem: two people must never hold the floor, through partitions, handoffs and restarts, and an acknowledged
request must survive a crash.

The wait between two holds has [its own entry](confirmed-end.md).

## Who decides

| Option | Messages per decision | Why not, or why |
|---|---|---|
| Flooding: every member hears every request, the earliest wins after a timeout | Members squared: 4 million for an incident | A timeout grants on both sides of a partition. There is no durable queue |
| Tree: requests are filtered toward a root | Depth of the tree | The root is one process. Replacing it by timeout gives two roots |
| **Replicated controller** | 1 request, 1 Raft round, 1 answer | Only a majority grants. Costs one round trip between sites: 30 of the 133 ms median on the storm network |

Only the third was built; the first two cannot keep P1, so their speed is irrelevant.

## Decisions

- **One idempotent request** requests, polls, renews and releases. Separate MCPTT messages would each have needed
  their own retransmission, forwarding and failover. The SIP gateway translates.
- **The grant is a command of its own**, proposed 40 ms before the previous frames expire. Promoting the head of the
  queue in the release's entry saves an entry, but an emergency that arrives in the 470 ms wait would then be
  acknowledged before an ordinary request is granted.
- **Followers note when they applied each change.** A new leader that repeated the frame wait would need about
  930 ms to grant after a crash (calculated); the limit is 1 s.
- **`no_quorum` and `cancelled` are decided by the handset.** Both are final because it never takes a later grant.
  Waiting for the controller would leave the user without an answer exactly when there is no majority.
- **Any server forwards requests**, so 2,000 simultaneous presses need no handshake with the controller.

## Release-to-grant p99 on storm_small (limit 700 ms)

One run each; rows are cumulative. Real runs shared the machine with other work.

| Change | Kind of run | p50 | p99 |
|---|---|---|---|
| First version | Simulated | 589 | 1,107 |
| No wait after a grant that was cancelled in transit; lifetime 490 to 470 ms | Real | 603 | 809 |
| Next grant in the same Raft round as that cancellation; lifetime from the shortest round trip; a silent head of the queue is skipped; the generator coalesces 1 ms, not 4 | Real | 580 | 733 |
| The wait counts from the last frame's capture; a former leader tells the head to poll | Real | see measurements.md | |

In a saturated queue the head is always about to give up, so a cancellation that crosses its grant is common,
over 1% of turnovers. That was not foreseen.

## Mistakes

- Skipping the wait after a cancellation broke P1: the cancellation of a holder's *next* request also ends its
  hold, which has frames. The simulator found it within minutes.
- A request pre-empted between its commit and its delivery was refused, which made a burst that everyone missed.
  It now returns to the queue.
- Round trips measured while 4,000 handsets connected stayed inflated for 12 s and lengthened turnovers by up to
  150 ms. The transport now discards such samples when a clock bound tightens by 20 ms.
- Not built: sending the grant early with a start time converted through the clock bounds. It would save about
  19 ms (calculated), and needs a conversion at every proxy.

## A grant after 8 s on an idle floor

One `storm_small` run had such a grant, and a controller that was down for 8 s. Its history was not kept, so the cause is not known.
In 2,100 simulated kills of the controller around a release, a cancellation and a press, half of them during or after a drain, the
slowest grant took 1.33 s. Reading the code gave two longer waits, and both reproduced:

| Execution | Before | Fix |
|---|---|---|
| Two queued handsets crash, then the controller changes. It skipped a silent head of the queue only if it had heard it once, so each got a whole lease. The history shows an idle floor meanwhile | 7.0 s | Count the silence from when the controller took office. The wait is then at most one lease |
| Both fan-out servers of a handset fail during a silence. Its requests went only to them, until a refresh failed or one returned | `no_quorum` with a majority alive | A request that is 150 ms overdue probes the silent parents |
