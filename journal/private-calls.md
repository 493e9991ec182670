# Private calls

Session 3.

## Open

- A deletion is compared with a burst by their dates (K16). If its range has lost it, it is known only while the audit log has it (`audit_retention`).
- **The first word took 1,121 ms at p99 in one of four runs of `storm_dispatch`,** against a target of 1 s. The median of about 640 ms leaves little room for a failover.
- Emulated pages neither make nor take calls, so only the browser tests cover a page's calls.
- SIP callers and Go handsets of dcdc0b6 take no calls. Their caller is told that they were not reached.
- A handset's record lists its latest 32 peers. An older missed call is found only through its recording.
- A Go handset reports only the missed calls of its present run.
- For a page, "reached" is its gateway's statement: the gateway has joined the call, and the page last reported its sound as on.
- Below 480 px, an open alarm's row has no call button.
- A location entry that arrives after its call's expiry stays until the range's next expiry.
- Two of 300 random seeds failed in standing groups: 500000523 (`planned_gap`, not analysed) and 500000586 (`heard` counts only one run of a restarted handset).
  Both pass at `dd3f9feb`, as do 120 further seeds, but other changes have shifted their timing, so neither is known to be fixed.
- Like every browser test that needs live audio, the first of `private_calls.test.ts` fails on a starved machine. A copy of its steps passed 28 of 28 times on two cores.
  With three copies at once, the talker's page reported "Not going out live" and lost its connection.

## Design

A call is a group of two, named `_call-A~B` after the sorted handsets, so floors, recording, receipts and `heard` apply unchanged.

| Option | Verdict |
|---|---|
| An incident with an expiry | Rejected without building: it leaves a tombstone and an audit entry per member, and every listing would have to skip it |
| One line group per caller, whose members change | Rejected without building: the previous callee could hear the next call until its removal had arrived |
| **One group per pair, stored apart from the groups** | Its members never change, two callers race for one floor, and a repeated call finds its recordings |

Any server reads both records, checks the policy, and stores the call and both lists of recent calls in parallel. It sends the notice at
the same time, through the callee's registrars, and on a repetition also through the replicas of the callee's groups.
One log entry per range removes the directory's, the floor's and the location index's state of all expired calls. It raises the range's
minimum token, so a later call's tokens exceed an earlier one's; `spec/expiry.pml` models that.

## Measurements

In simulation, with `--parallel-sites --stub-cryptography`:

| Workload and seed | Version | Failed calls | Call to ear p50, p99, ms |
|---|---|---|---|
| `storm_dispatch`, 9000101 | The registrar's acknowledgement counts as reached | 3 of 450 | 534, 1,137 |
| The same | The callee confirms after it has joined | 0 of 450 | 604, 1,142 |
| 1,500 handsets, 40 calls per second and the storm's faults, 9000102 | The same | 0 of 2,401 | 609, 898 |
| The same | The notice is sent while the call is stored | 0 of 2,401 | 571, 971 |
| The same | **And two attempts per server** | 0 of 2,401 | 572, 847 |

The second row missed 14 of 94,942 pairs without a violation. After 400 calls at 200 per second and their retention, a scenario test finds no state.

On real processes with 32 idle cores (`71249db4` and `62b6d93b`), no run had a violation or a failed call:

| Workload and seed | Missed pairs | Calls | Call to ear p50, p99, max, ms | vCPU wait, s |
|---|---|---|---|---|
| `storm_dispatch`, 4411 | 14 of 97,921 | 551 | 648, 832, 1,276 | 0.9 |
| 4412 | 1 of 87,911 | 464 | 640, 912, 1,390 | 1.4 |
| 4414 | 11 of 90,355 | 479 | 642, 914, 1,234 | 2.7 |
| 4416 | 2 of 94,361 | 476 | 646, 1,121, 1,398 | 3.4 |
| 20 s of 200 calls and 20 other presses per second, without faults or large groups, 4415 | 0 of 17,565 | 4,072 | 658, 880, 1,085 | 3.3 |

A run on 13 cores of a machine with a load average above 100 (seed 4401) missed 99.4% and was invalid: its generator lagged by 947 ms at p99.
Six servers and 300 handsets on two cores (4402) missed none of 1,738 pairs through a drain and a crash, with a p99 of 916 ms in 288 calls.

In a rolling upgrade of three real servers from dcdc0b6, a call was refused with its reason until the last was upgraded, then worked,
and was refused again after one server's rollback.

## What failed

- **The registrar's acknowledgement is no proof that the callee hears.** A dead registrar also left calls unreached.
- A receipt that preceded the callee's join cost seed 500000400 the first 1.76 s.
- The floor first compared wall clocks to decide whether a call still takes presses, and seeds with clock steps failed. It now uses monotonic time.
- An import first kept later calls only when it was a corrected one, which failed 14 recovery seeds.
- A server that had not joined the cluster yet answered that an upgrade was pending.
- `ringtalk bench` had never created a workload's broadcast groups, and the history's validation refused orders. Both are fixed.

## Session 4: a reused name

The API checked only the name, so a dispatcher that got a deleted handset's name could list, play and export its calls, and read `heard`.
`TestNewHolderOfANameHasNoAccessToTheCallsOfTheDeletedOne` confirmed it. The handsets' own path already refuses a burst that precedes the device's enrollment.

| Option | Verdict |
|---|---|
| The enrollment, as for handsets | Rejected: a dispatcher's search would silently omit its own calls after each new sign-in |
| A new version of the call when a member is deleted | Rejected: a deletion would have to find every call of the name, in every range |
| **The deletion that the record already stores** | One read, and only for a call that precedes the caller's certificate. If that range has no majority, such a request gets 503 |

A lost range forgot the deletion, both while it was empty and after a restore from a backup that precedes the handset. For a call that precedes the range's last
recovery or import, the server now also reads the name's audit entries, and refuses the request if that read is incomplete. Its cost on a large audit log was not measured.
Writing the deletion back in the repair pass was rejected: it needs a new log command, leaves a window until the pass ends, and changes what a later import revokes.

## Session 4: the second call

An independent tester (a model) saw 1 of 78 calls on real processes succeed and its first press get `no_such_group`. The callee's confirmation had counted as proof that the
call is stored, but a callee can join the earlier, closed call. The reply now also waits for the call's range, though not for the members' records.
`TestRepeatedCallIsConfirmedOnlyWhenItTakesPresses` failed before.
