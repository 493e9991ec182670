# One mechanism for each job of the test programs

Replaces the method of [upgrade.md](upgrade.md).

## Ports

CI failed once because a server could not bind its reserved UDP port 18265. The reservations covered 12000 to 32000, and the SIP
gateway's calls take random ports from 16384 up; baresip's default range is wider still. Five other places chose ports
with no reservation. The browser tests closed an ephemeral port and then gave it to a server, and on that code one
cluster never became ready, with every replica waiting for a peer. Its logs were deleted, so the cause is only probable.

All now reserve from 10000 to 16383, with a TCP listener 10000 higher as the lock. Passing open sockets to the servers
would be exact, but needs an option of the product that only tests use. A loopback address per cluster does not work on macOS.

## Merged

| Mechanism | Check |
|---|---|
| The upgrade test had its own handsets and checks. It now runs the audit, with every second handset in a build against the previous client | 830,000 frames through the upgrade, none lost, no violation |
| The simulator and the generator each had presses, capture, verification, catch-up and faulty relays; now `testing/user` | `smoke.json` gives the same simulated history, and the same 10,712 released frames with real processes. Two of 60 seeds differ; the one traced, in the order of its last releases |
| Histories had a custom JSON encoder | `encoding/json` takes 1.6 µs per play record |

Handsets of e83e423 break two rules of P7 that the old upgrade test did not have: about 1,300 false notices of missed bursts after an incident
of the same name reopens, and 20 false `heard` answers after a restart. They break both rules with servers of e83e423 too, so the audit only counts these.

## Kept apart

- The audit's driver and the generator. Two thirds of the driver is administration and reading recordings, which the generator does not do.
  The rest is the only load on the public `client.Handset`.
- The selection of fault targets, and lost majorities. The simulator reads the nodes; hosts of a benchmark must agree without talking.
- The link model was already shared, in `netem`.

## The checker's excuses

Three exceeded the benchmark's contract and are gone: pauses during a stall of the listener's host, `no_quorum` in any group while two
server failures overlap, and late alarms during a `stall`. None of 1,000 seeds needed the second. Two allowances remain that the contract
does not name: 200 ms of random loss per burst, and 2 s for an election after a majority returns.

## Seeds that violated P4 at 048c0a9

| Seed | Cause |
|---|---|
| 31004996 | The listener was paused at the start of an earlier burst. Its arrival estimate kept that as jitter, reached 700 ms, and it sent no NACK |
| 31006192 | A server stopped as planned without telling an idle handset, whose next join waited 630 ms for it |
| 31010752 | Not the removal stamps, as was guessed. A replica acknowledged one of the talker's two groups, and that settled the other's requests |
| 31012417 | The primary had failed during a silence, and the standby was asked only at the deadline |
| 31017635 | Repairs from another replica made the listener ignore the hints that its source was unreachable |

In the last two, and in 41000352, the cause is a `cut_access` that the listener seemed to have recovered from, because it had played
frames from another server. The checker then blames a planned change. That errs on the strict side, and stays.

## Session 3: the duration of CI

The models now run side by side, and beside the linters and the mutation tests. The browser suite has eight workers. CI fell from 33 to 15 minutes on 32 cores.
The README's test command passed in 27 minutes on two pinned cores of the same machine, with a warm build cache (c280953a).

One run (8664c31c) failed six browser tests of three files, all within two minutes in which every file ran at half speed. The same files then passed on that commit.
We had no record of steal time for those minutes. It reached 22% a few minutes later, and two other builds had just started, so the cause is not established.
