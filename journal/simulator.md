# The simulator, the checker and the models

## Problem

The promises fail in interleavings that real processes meet rarely and never twice. We wanted
100,000 reproducible fault scenarios on the production code.

## Choices

**Real encryption or a stub.** The simulator runs the real handshake, because session loss and clock
offset estimation are part of what P1 rests on. A seed costs about 0.3 s of CPU, so 100,000 take
8 core-hours and a stub was not worth a second code path. For the largest runs we used a scratch build
with X25519 agreement and certificate verification stubbed; its report on `smoke.json` was identical.

**Small clusters.** 3 to 6 founders and at most 4 ranges put most faults on a replica that matters.

**Two fault regimes.** Overlapping faults excuse every time limit, so on their own they would test only
safety. Half of the seeds therefore keep server failures apart, and must meet every limit.

**A subset of the fault kinds per seed**, so that some seeds repeat one kind many times.

## Does it find anything?

With the first fault set, each removed mechanism was detected at these seeds: frame expiry 3, lease wait
5, recovery rule 5, fsync 227, epoch fence 428. The last was too rare: no fault left a talker alone with
its old controller. We added that partition, and one between handsets and a single server. The second
exposed a real defect at once: 25 of 4,000 seeds failed, most of them through it.

| Finding | Promise | Fix |
|---|---|---|
| Cancelling a holder's second press ended its first hold as "never granted", which skipped the frame wait (1 in 9,000 seeds) | P1 | Skip the wait only for the cancelled request itself |
| A listener that cannot reach the talker's replica heard nothing until its next refresh, for up to 4.6 s of audio | P3 | The other replicas pass it a hint |
| An isolated site's fan-out server saw only itself, and withdrew its listeners' standby; the talker lost the floor | P3 | Keep the fan-out set while no majority of replicas is reachable |
| A join through draining or dead servers took 3 s or more | P3, P4 | Draining servers redirect; an entry that did not answer is tried last; bootstrap addresses are dialed sooner. Preferring sessions in use was dropped: it sent 568 of 2,000 joins to one registrar |
| When all parents restarted during a silence, listeners noticed after up to 15 s, because their refreshes were in phase | P5 | Spread the refreshes evenly. About 5 s remain with three parents, 7 s with two |
| A second repair round early in a burst paused playout for up to 234 ms without losing a frame | P4 | Bound the pause |
| A replica that alone formed one half of a joint configuration never finished recovery after a power loss (1 in 25,000 seeds) | P5 | Apply the rule for a sole voter once all other voters have answered |
| A drain completed while every other server was down, so placement counted on the server for a further minute | Progress | Wait for an answer from another server |

A run of 100,080 seeds at commit 30738cc then had 17 failures, none of P1 or P2:

| Seeds | Finding | Fix |
|---|---|---|
| 4 | An outdated replica refused a join, and the handset kept asking it | Rotate entry servers after a refusal |
| 4 | A server with heavy loss and jitter kept the talker | Avoid parents with late acknowledgements; cap round trips in timeouts |
| 3 | Two new servers that had seen only each other restarted and formed their own ring | Store no members before the join |
| 2 | A leader with a stalled disk had only draining voters to hand over to | Hand over to them |
| 1 | A range shrank to two voters just before it heard of a new server, then lost one | Wait 2 s before shrinking |
| 1 | A link cut during a burst took 0.8 s to bypass | Probe after 250 ms |
| 1 | Eight lost handshake replies in a row while the only other parent restarted (88955) | None |
| 1 | Repair of frame 1 paused playout for 210 ms during a drain | Divide the pause (b365d2f); seed 302504, of the same class, now passes |

Ten seeds failed at 166a693, nine of them in a run of 99,000. None concerned P1 or P2. The causes came from a scratch build that
logs every control message; guessing from the fault log had given the wrong one for 1350772.

| Seeds | Finding | Fix |
|---|---|---|
| 1520586, 2281188 | An Unsubscribe that was delayed by over 1 s removed a newer subscription, and the listener was deaf to that replica until its next refresh. The reordering test lapsed after 1 s, to allow for a rebooted server's clock | Compare nonces for as long as the boot ID is the same |
| 2521282, 2711809, 2640955 | An isolated fan-out server withdrew its listeners' standby. The earlier fix needed it to miss a majority of replicas *before* the last other fan-out server, and draining replicas reversed that order | The listener keeps a standby that answers and still assigns itself |
| 1350772 | A bootstrap dial reached a server that already had a session. It was closed unreported, and the join waited out a backoff of 4.8 s | That server becomes the entry at once |
| 1440780 | A cut-off replica answered `no_such_group` for a new group | It leaves the join pending |
| 1281359 | Every server that a handset knew was drained while it was paused. It could never have returned | The client resolves its server names again |
| 2241950 | A handshake under 1 s of jitter left clock bounds 940 ms apart, so frames arrived expired. The listener sent that server nothing, and they were still 390 ms apart 3 s after the link had recovered | Extra clock records while the bounds are wide |
| 1832169 | A voter rebooted while a lost replica was being replaced | See replica-recovery.md |

For the standby, two rules on the server were considered and not built: ignore liveness while cut off, or keep the last set that
spanned two sites. Either can name a server that has long been dead. Only the listener knows that its standby answers.

The simulator now models the name service: a handset's names point at other servers once the last of its original ones
has been removed. With fixed addresses, nothing can help that handset.

`internal/scenario/simulator_findings_test.go` has findings in reduced form; each fails without its fix.

## Concentrating one fault

A server with up to 40% loss and seconds of jitter failed one ordinary seed in about 50,000, too few to compare fixes. A first scratch
build that only degraded controllers showed a P2 violation, now fixed: delayed answers postponed a queued request's poll until its grant
expired. A second one degrades one server after another for 9 s, with bursts of 8 s.

Its main finding: a talker's substitute first acknowledges old, resent frames. Every parent then counted as slow, and the talker
returned to the degraded one.

| Rule | Failed, of 1,200 seeds |
|---|---|
| Timely parents, then slow ones | 68 |
| Count neither the delay before a parent became a target nor repeated acknowledgements | 24 |
| A third rank for acknowledgements later than 330 ms (chosen) | 1 |
| Both | 1 |

The remaining seed paused playout for 270 ms between two frames that had both arrived, probably because a corrected clock offset moved
the second one's capture time. That pause is now bounded. Of 4,000 further seeds, 2 failed. In one, a join waited 4 s for an entry server
whose round trip set the retry interval; another is now tried after 1 s. The other is open. With a hot group in every seed, 1,500 seeds passed.

## Conditioned seeds

After the changes for overload and partitions, 12,000 ordinary seeds passed at 80ae789. Scratch builds (`go build -overlay`) then fixed
some of a scenario's random choices, and found most of the defects below at 1 in 400 to 1 in 8,000 seeds. A seed of a variant
does not reproduce in the committed simulator, so each finding has a scripted test.

| Variant | What is fixed |
|---|---|
| strict | Failures do not overlap; three sites; the storm link |
| relay, hot | Every seed has an incident; with over 100 members |
| small | Every seed has an incident of 8 to 16 members, and groups are delegated from 7 members. Several times cheaper than hot |
| degrade, network, planned | Only those server faults, and bursts that are 2 s longer |
| stub | Stubbed cryptography, which halves the cost. An altering relay drops instead |

| Commit | Variant | Seeds | Failed |
|---|---|---|---|
| 80ae789 | Ordinary | 12,000 | 0 |
| 1aa7164 | Strict: hot 1,200, relay 1,500, every single-server fault a degradation 4,000 | 6,700 | 3 |
| 769e4ab | Strict: plain 5,000, hot 1,000, relay 1,000 | 7,000 | 1 |
| 3cb6c8f | Stub | 16,000 | 0 |
| 3cb6c8f | Stub, small: overlapping 2,000; strict 4,000, network 2,000, planned 1,500 | 9,500 | 0 |
| 3cb6c8f | Stub, strict, degrade: plain 3,000, small 4,500 | 7,500 | 9 |
| 310630f | Stub, strict, degrade, small | 2,500 | 1 |
| 3813614 | Stub | 8,000 | 2 |
| 3813614 | Stub: small 6,000; strict network 6,000, strict planned 5,000 | 17,000 | 5 |
| dfa8c0b | Stub | 5,000 | 0 |
| dfa8c0b | Stub, strict, planned | 2,000 | 2 |
| 7e8f2ad | Ordinary | 34,000 | 0 |
| d110724 | Ordinary | 5,000 | 0 |
| c846691 | Ordinary, from seed 11,000,000 | 100,000 | 0 |
| d110724 | Stub, strict, planned | 4,000 | 1 |

None failed on P1, P2 or P5.

| Seeds | Finding | Fix |
|---|---|---|
| None | A path challenge or its response was lost during a silence, and frames went to the old address until the next refresh | Confirm no subscription or registration while the address is unvalidated; the retry fetches another challenge |
| 5301410 | A congested listener probed no parent, and by the end of the congestion its NACK rounds were 0.8 s apart. A cut link cost 2 s | Probe the repair target after 500 ms |
| 5101143 | A listener in an isolated site lost its standby. Its primary kept answering, and could name no server outside | Search for an entry server while every parent may be cut off; adopt its route |
| 5110457 | Listeners with a single parent learned of a returned server only at their next refresh, and a second failure came first | That change is urgent |
| 6010820 | A burst's first frames arrived expired, which started no repair. Behind a dropping relay, nothing else arrived | Start repair with the burst |
| 6011777 | A server first heard a burst at frame 23 and did not repeat it, although that batch is all that a relay's child gets | Repeat it for children of relays and for standby subscribers |
| 6501512, 6502978 | The 1 s between route changes kept a talker on a stopping replica, which its listeners left after 500 ms | A route that only removes replicas applies at once |
| 6401842 | A lagging replica refused a new group twice, and the join waited out its backoff after the profile had listed the group | Repeat an overdue join on a new profile |
| 6601109 | Replies waited 9 s in a paused handset, so 9 s became the retry interval, and it kept parents that had left | Disregard replies from before a suspension |
| 5201231 | A talker reported congestion without a queue and sent batches of 6 frames, of which one was lost | Probably e817d9a, made independently |

## Open

- A controller with 0.5 to 1 s of jitter can keep its leadership until the holder's lease expires: 3 of 2,800 scripted runs. The verdicts
  on it alternate within tens of milliseconds. We let a pre-candidate ignore that leader's delayed messages for one round trip. That gave
  1 of 2,800, and in 6,300 shorter runs 154 instead of 196 leases fell below 1 s. The gain was too small for a change to elections.
  It is also 7 of the 10 failures of the degrade variant above. In most of those the degraded server had regained the leadership, so we
  tried two more rules: no pre-vote for 1 s for a leader that has just failed or resigned, and no optional transfer for 4 s to a follower
  that answered after 250 ms. In 600 scripted runs, it regained the leadership 41 instead of 65 times and 4 instead of 6 leases expired;
  in 4,000 seeds with such a controller, 4 failed with and without. Not kept. The followers' verdicts come too late, since the failure
  detector tolerates jitter on purpose. A fix needs another signal, such as unanswered renewals, which overload would also raise.
- What appears to be a loss burst of about ten datagrams on a listener's link can pause playout for 205 to 250 ms. During a planned change that breaks P4:
  6607016, 6301933, 6504206, 6800637 and 6801251; 4 of them in 7,000 planned and 6,000 small seeds. In the last two, the talker had briefly used a
  second replica, and the listener's NACKs still went there. d54ef42 asks every replica that may have the frame. After it,
  1 of 4,000 planned seeds failed (7301815, 208 ms, not analysed).
- A degraded server cost listeners 1.16 s in 6040909, most of it just after the fault, when frames through that server looked about
  140 ms older than the same frames through another. Not analysed further; 3813614 came later and may cover it.
- A reboot just after a lost replica, before the loss is committed, needs an operator (replica-recovery.md). `formStaleMajority` can still
  produce that, and the seed then fails for lack of progress.

## Where the checks were wrong

These three changes made checks less strict after they had failed. A review follows.

- `frame_order` failed in about 1% of the seeds: a handset was killed and restarted within 300 ms, and
  played unexpired frames again. It has no memory of them, so the rule now applies per run of a handset.
- `late_frame` failed on links with up to 3 s of jitter, where the estimate of the capture time was off
  by up to 64 ms. The promise counts a late frame as lost. It is now a violation only if no failure
  explains it, and counts toward the 1 s limit either way. P1 uses the guaranteed bound and was not affected.
- After a restart of a majority the checks allow 8 s for listeners to subscribe again, not 5 s (3 s before
  the final burst). This is the remaining limit in the table above, and the promises state no time for it.

### Review

A reviewer who wrote none of the code reverted all three changes and ran seeds 1 to 2,658.

| Change | Seeds that fail without it | Verdict |
|---|---|---|
| Repeated frames across a handset restart | 26 | Kept. P3 covers connected listeners, and a restart ends the connection. A handset that keeps its state is still checked across an interruption, and P1 applies either way |
| Late frames during a failure | 5 | Kept. P3 defines a late frame as lost. All five were on the listener's own degraded link, at most 59 ms late. New tests show that late frames count toward the 1 s limit, and that a planned change excuses none |
| 8 s to subscribe again | 0 | Reverted, with the longer wait before the final burst. Since ff82568 a restarted server asks its handsets to reconnect. Seeds 10,001 to 13,500 also pass; the run of 100,080 used the weaker check |

The simulator stores a server's session list at the instant of its crash, but a real server stores it up to 2 s after
a handshake. A handset that connected in that interval waits for its next refresh, and no seed covers that case.

## Models

Countdowns instead of absolute times make `lease.pml` finite without a time horizon. One combined
model was not tried: the two halves have over 10 million states each. `recovery.pml` with 3 terms
exceeded 2 GB, with `-DCOLLAPSE` too (all state is global, so it saved 15%), and also with a single log
entry. The script uses 2 terms, at which all five weakened variants still fail. We ran 3 terms once with
hash compaction (`spin -DMAX_TERM=3`, `cc -DHC4`): 153 million states, no violation.

Two later test changes had a second reader, who accepted both: the simulator's model of name resolution for bootstrap servers, and
deriving the limit of `TestNewReplicaWarmsUpBeforeItVotesOrLeads` from the handoff's constants (806aa92).

## Moved from docs/testing.md

| Model | Bounds | States | Rules shown to be necessary |
|---|---|---|---|
| `lease.pml` | 2 controllers, 2 talkers, 3 epochs, 3 tokens | 11.0 million | Epoch fence, nonce, drift margin, frame expiry, refusal of renewals once expiry is proposed; after an election: lease wait, turnover wait, discarding a proposed expiry |
| `turnover.pml` | 1 talker, 2 servers, 1 listener, 1 release | 0.6 million | Six rules of the sole forwarder, and eleven of the confirmed end |
| `recovery.pml` | 3 voters, 2 terms, 2 entries, 2 restarts, 1 copied disk | 12.8 million | Fsync, both witnesses, term adoption, vote floor, lineage record |
| The same, while any voter is suspended; reinstated | 2 terms, 3 new entries, 1 restart, 1 copied disk | 9.8 million; 9.2 million | Joint configuration, waiting for the commit, the newest configuration, the reinstated witness |
| `marker.pml` | 4 writes, 1 copy | 14,576 | Boot ID, fsync of the marker, its own volume, the order of the two writes, removal of a former marker |
