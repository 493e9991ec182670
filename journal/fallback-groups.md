# Fallback groups

Session 2. [A later entry](fallback-without-its-range.md) covers lost ranges, replaced servers and sites without a majority.

## Still open

- A handset learns of a cut only from a server of its own site. One that starts during the cut must be configured with such an address.
- A console that reaches both sides moves to a connected gateway. It then has no card for the group, and hears it only through a standby in that site (fallback-2).
  The page takes floors, presses and receipts through one primary gateway, and would need a second for that group. A Go dispatcher has the group.
- When a rebooted second site returns, some handsets can leave the fallback, enter it again and leave it within 1 s (43 of 300 in one run).
- Calls of one SIP account share its only press in the group. One is refused as `queue_full` while another talks, also for an emergency, whose alarm does not wait.
- A single group without a majority starts no fallback, nor do servers that cannot vote while every site answers.
- Every enrolled handset is a member, and the settings are fixed. `heard` knows only the handsets that reported. A group cannot be deleted.
- A disk from when the whole overlay had one server, started beyond a partition, takes itself for the only voter of the ring's ranges, as at dcdc0b6.
- A site that grows from one server keeps that server's group until an operator runs `fallback add`.
- One floor serves the whole site. It was measured with 300 handsets, not with thousands, and it uses no relays.
- The browser tests create no fallback groups unless they ask for them, so the older tests of outages run without.
- The load generator's handsets do not follow a fallback, so no workload measures it.

## Problem

A site that was cut off for 180 s refused all 721 presses of its crews, even in groups whose members were all there. P1 and P5 forbid
a grant without a majority, so those crews need another group, whose majority is in the site.

## Options

| Question | Chosen | Rejected without building |
|---|---|---|
| Where the floor lives | A range outside the ring, whose ID follows from the site's name. Raft, handoff, leases and recording are unchanged | Pinning a range of the ring: it has other groups and handset records, and the range count is fixed. A floor without a log: a second proof of P1 |
| Members | Every certificate that the local revocation list accepts | A member list: 400,000 entries in each site, and an outbox that cannot deliver during a cut |
| Definition | A constant, so that no backup, restore or rollback repair applies | Settings in the log |
| Creation | A mark and the answer of every server of the site (`spec/founding.pml`) | A register in range 0: a new module, with its own backup and restore |
| The handset's state | Derived from the servers' answers. `Selected` never changes, so nothing is stored or restored | A synthetic incident: it needs a profile, which a handset that starts during the cut lacks |
| Trigger | The server pushes notices, and the handset then asks all of its servers. One connected server cancels the fallback | The handset's own `no_quorum`: it needs a press, so listeners and dispatchers would not move |

## Measurements

| Run | Result |
|---|---|
| 9 server processes in three sites and 300 Go handsets, all on three cores of a host with a load of about 100; 6 presses/s; two sites paused for 20 s. One run | All had joined the fallback group after 2.2 to 2.4 s, and the first grant came after 2.5 s. They returned 0.07 to 0.5 s after the resumption. All 48 bursts were confirmed as stored; 99.0% of their frames were played |
| Seeds 7,000,000,200 to 7,000,000,599 | No violation in 653 cuts |

## What failed

The random scenarios found all of these, and the scripted ones none.

| Symptom | Cause | Change |
|---|---|---|
| A talker could not upload after the sole voter's rollback | The ticket key was created by the first grant, and lost with the disk | The range starts with a root key |
| The group never resumed after a rollback | Gossip showed a later generation of the same server, so it waited for peers that do not exist | It continues if the published descriptor names it as the only voter |
| Late entry or a brief return, in 2% of the seeds | Each verdict on a gossip neighbor starts a link to the next, whose old confirmation looked like contact | A site is reachable only with an answer in the last 1.5 s. A server without evidence does not answer. An offer outlasts lost queries |
| Entry after 5.1 s on a lossy link | Probably lost notices, which were 1 s apart | They are 250 ms apart at first |

A scripted test found that a paused founder created the range after the operator had been told that nothing was changed. The request now has a deadline.

Wrong guess: every simulated dispatcher seemed to miss bursts, and I blamed an entry server beyond the cut. The simulator had not flushed
the dispatchers' last play records. The preference for an offering server (`pickEntry`) stays, but its gain by itself is unmeasured.

## Session 3: the old disk of a server that was alone

Server A was alone in its site, B and C joined, and A's earlier disk is restored and started cut off from them. A then granted as the only
voter, and so did B and C as the majority. A cannot tell this from a reboot during a cut, in which it must serve. So either it
does not serve then, or B and C must not grant in the same group.

| Option | Verdict |
|---|---|
| Restart alone only on a disk that the marker proves, or after contact with the ring | A site that loses its power and its link together would have no fallback. Gossip is no proof either: the peer may be stale too |
| A promise on the disk that expires, and growth only after its expiry | A long outage ends the fallback, or a drain waits as long |
| Never give the range a second voter | Leaves the same case after A's drain |
| **The group belongs to the server, and only the process that began a generation grants in it** | Chosen. The grown site has another group, whose range never has fewer than two voters after its founding |
| Found that group automatically | A's old disk and a new server could found it a second time, so an operator does |
| Give every site that range from the start, on servers of other sites until it has two | Built and removed: `recover` of two lost sites would leave it without a majority, which blocks drains |

`spec/sole_voter.pml` now has the peers. It fails if they grant (`WITHOUT_SOLE_GRANTOR`), or if A grants in a generation that they hand back
(`WITHOUT_GENERATION_CHECK`). A replaced server now gets its group without `fallback recover`.

An overlay of one server cannot use this design, because its groups must keep their names when it grows. dcdc0b6 has that limit too
(`hasEnoughReports` waits 3 s for gossip).

## Session 3: receive-only handsets

Receive-only is a property of a membership, and the fact is in the handset's record. The controller now reads that from a replica in its own site, without
a majority, and keeps the verdict for 5 s. A handset may talk if the site has no such replica or that is silent for 200 ms. A flag in the revocation list
would cover rings of over three sites, but each change of a membership would then have to update that list. A check in the client would miss a page that
starts during the cut.

## Session 3: a session in the own site

With over three sites, or without a group, the answer to each refresh of a registration names a server of the handset's site, and the handset keeps a
session to it. That is a replica of one of its groups if there is one, which needs no further handshake. It costs those handsets one exchange per
refresh, and the others nothing. The first answer names none, so that a mass connection gets no further handshakes. In the simulator, 20 handsets
without a group and those of five sites now enter within 2.8 s; the test before allowed 30 s.

## Session 3: a second site that cannot vote

On real processes, two sites lost power and one returned, without `marker_directory`. The crews had talked in the fallback group, and left it 0.4 s after that
return, although no range had a leader: 157 of 158 presses were then refused. A server now also counts as cut off while a site is unreachable and over three
quarters of its replicas have no live leader. The loss of one site takes a third of the leaders, for one election.

## Session 4: a session in the own site from the first answer (fallback-1)

The first answer to a registration now names the server too. Handsets that connected 1 s before the cut enter within 2.8 s; before, not within the test's 4 s.
The fear for mass connections was mostly wrong, because the handshake is only earlier. In the simulated `connection_surge` (five sites), with fallback groups
switched on for the comparison, the median reconnection rose from 11.8 to 12.2 s, and the longest from 26.7 to 27.1 s (one seed). With up to three sites, a handset with a group is not affected.

## Session 4: an erased disk in a site of two servers

An independent tester (a model) erased one of two servers. The group had no majority from then on, although the server was ready. Handsets were moved to it in the
next cut, and a drain never ended.

| Option | Verdict |
|---|---|
| Document `fallback recover` | Nothing tells the operator before the cut |
| Run that command's survey automatically | An old disk and an empty one, cut off from the present voters, would pass it |
| **The other voter begins a new generation, once it has recovered** | Chosen, and later removed (below). It is in every quorum, so it has every committed entry, and the old generation can commit no more. The peer's absence is only the trigger |

`recovery.pml` had that step, and failed if a replica took it before its recovery (`WITHOUT_RECOVERED_SURVIVOR`). A voter that lacks its replica, or cannot recover it, no longer
offers the group. On real processes the group was ready 12 s after the erasure, which was the first look; it served a cut, and the drain took 9 s. Seeds 7,011,000,000 to 7,011,000,199 pass.

**"Only the trigger" was wrong: it gave two holders.** The model lets only replica 0 rebuild, so it cannot show that both do. The review delayed a learner's absence by about
250 ms, until after its promotion. The first voter rebuilt the range and restarted, after which its own absence said "never run", and the intact second voter rebuilt it too.
After a partition between them both granted, in 10 of 40 seeds. An absence now counts only from another process than the one that was assigned the replica, and not from a server
that has replaced it; none of the 40 seeds rebuilt (3dba0d19).

**The rebuild was then removed, and the case is open as fallback-4.** A model with both voters (`spec/rebuild.pml` in the commit "Model the trigger of a fallback group's rebuild")
found a further execution. B starts on an empty disk, and its absence is delayed. B restarts on a copy of its disk and recovers. A gets the absence, rebuilds and grants, and then
restarts on an old copy, after which the old generation grants again. It needs no two old disks at once, but lost gossip. It was not run in the simulator.
If an absence cannot outlast its sender's process, the model has no violation in 6.1 million states. So a next attempt should end the sessions of an earlier process, and must also
check the model's forced recovery, which gave a counterexample with the same delayed absence. `recovery.pml` no longer has the step. A voter without its replica still offers no group.

## Session 4: a page that reaches both sides (fallback-2)

The first expected failure passed: the console heard the group through its standby. Observing it for 30 s showed a worse symptom. Only the cut-off gateway had joined the fallback group, so the page
closed the connected one as degraded every few seconds, and Talk moved to the fallback group and back (in 2 of 10 samples). The comparison now ignores fallback groups, and the
same observation shows no change. The expected failure is now the console without a gateway in that site.
