# Drain requests and removed servers

Session 1.

## Open

- A request without `base_version` (`curl`, the CLI of dcdc0b6, or any request through or to a server of that release) is
  last-writer-wins, apart from its completion record in range 0. That record and `previousProcess` can go one release later.
- A server of dcdc0b6 dates its certificate only when it has left, so it is not removed again if it returns while revoked.
- A server with an old disk acts on the request that it has until a peer with a later one answers. A drain that ends
  meanwhile is then cancelled. No data is lost, because the drain has handed it over.
- A request is lost if every disk that has it is lost or reverted.
- An empty disk supersedes the requests for an earlier server of that name only if its wall clock is past that server's last start.

## Problem

A drain was a state in the gossiped record, which its server overwrites at each start. Peers acted as witnesses of the previous
process, and forgot a cancellation after one more restart (fix-127). A removed server could announce itself as active through
a peer that had missed the revocation, and the record did not say with which certificate (fix-141). A repeated drain request
undid a later cancellation unless its first attempt had been recorded in range 0 (operator-66).

## Options

| Where the request lives | Result |
|---|---|
| An entry of the revocation list | Rejected by reading, not built. A backup carries that list into a new overlay, whose servers may have the same names. Each change raises the stamp that calls wait for. Any server writes to it, so wall clocks would order the requests |
| A register beside the member record, merged by its own version | Chosen. Its server is the only writer, as it must check `CheckRemoval` anyway, so a counter orders the requests |

The digest covers the request only while the record contradicts it. Always covering it would keep servers of versions 3 and 4
in permanent anti-entropy, and never covering it would leave a lost push unrepaired.

The precondition is the larger of the request's version and the first record version of the process. The request's version alone
would return with an old disk, and make an old attempt valid again.

## Evidence

Two tests compare random sequences with the model "the latest request holds": 40 seeds of crashes and old tables on five
overlays, and 6 seeds of late and repeated requests. On four processes, two of them of dcdc0b6, drains and cancellations worked
with both CLIs through both releases, and a drained server with an old `members.json` stayed out, also when that start was its upgrade.

Three tests of overload failed after this change at their fixed seeds: `TestSurgeCostsOnlyNewPresses`,
`TestSurgeRefusesNoEmergencyAndPreferredPressesLast` and `TestEveryServerKeepsItsLinkLimitDuringARollingRestart`. The first guess, a new
timer, was wrong. Padding each member record with 14 bytes, without this change, fails all three, the first with the same value. At seeds 1 to 10 the
two surge tests failed 6 of 20 runs before the change, and 8 after it.
