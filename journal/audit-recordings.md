# Auditing recordings and overload

This extends [audit.md](audit.md), whose audit had no rule for P7 or P8. All runs were on one busy 32-core host.

A check of copies on disk had passed while stored bursts got 404, so the rules use only what users get: downloads, notices
and the answers of `heard`, against the frames that each handset sent and played. Fetching during the faults as well as after
them tells a false 404 from a server that cannot answer. It also found the first of these:

| Finding | Evidence | Outcome |
|---|---|---|
| A drain never ended while its server took API requests | 111 s, until 1 s after the last fetch. Each fetch is an audit entry, and the drain waited for an instant without uncopied ones. The first guess, pending delivery reports, was wrong: those continued for longer | It waits for the entries up to the end of its other work: 9 s. The first version then delayed the stop by 10 s, because `BeginStop` is polled |
| After an incident was reopened, handsets reported each earlier burst as missed | 20,635 notices in a run without a lost frame. `heard` said `offline` for bursts that were played whole | Fixed in cfbab34 |
| `heard` said `offline` for a handset that had left the group | `ringtalk dev`, in its first 15 s | Fixed in d59e1ac |
| It said `other_group` for a burst that an outage had cut, if the incident closed next | About 100 listeners, in two of three runs | Fixed in b1ebdda |
| A member made receive-only in its group still talked in an incident, and one that moved between two of its groups left it | Read in the code | The incident keeps the union of its sources, and selects a member anew after each change of its groups or tags. Only lowering permissions was rejected: an import changes two groups in either order, and would leave the member silenced |

On 218477c `local_run.sh` with `--seed 3` had no violation, with 1,622 stored bursts, 20,874 fetches and 18,144 answers of `heard`.

For P8, three servers shared one core for 40 s:

| Groups | `overloaded` | Violations |
|---|---|---|
| 400 | 45 of 1,082 presses | None |
| 900 | 175 of 1,422 | 11 presses got `no_quorum`, and four listeners lost up to 200 ms, while all handsets connected at once. No hold, acknowledged request or alarm was lost |
| 900, on 218477c | 166 of 1,389 | 9 presses got `no_quorum`, and 14 listeners lost up to 800 ms. The cause was not traced; the handshakes of 2,793 handsets are the suspect |
