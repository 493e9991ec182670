# Compatibility with earlier releases

Session 1.

## Still open

- `test/upgrade/run.sh` is not in `.ci/run`: it takes over three minutes, and judges audio by the clock.
- The fixtures lack a page's stored account, an export's manifest and `link_limit`. The `.speech` file has its own fixture in `gateway/sip`.
- Nothing compares the states that replicas of two releases reach from one log. The fixtures show only that old logs still give the old answers.

## Fixtures

A range compacts only after 32 KiB of entries, so a disk can hold commands of any release, and no test opened one. `test/releases/write_fixture.sh`
runs a release's own binary and client, and kills the servers during a burst, so that the logs are replayed and the handset's files hold an unsent alarm and speech.

| Problem | Option | Outcome |
|---|---|---|
| Certificates expire after a year, and the tests would with them | Renew them in the test | Rejected: the stored credentials would never be used |
| | Build the release with a lifetime of 100 years | Chosen. It changes one constant and no format |
| The stored addresses have fixed ports | A loopback address per release | Rejected: two test runs on one host collide |
| | Replace them in `server.yaml` and `members.json` | Chosen |

A wrong guess: I expected every release to have given an incident's member its group's priority limit. `69fb68a` stored 3, and the test expects what was stored.
My first fixture driver hung, because it never called `Handset.Run`.

## Peers below version 3

| Option | Outcome |
|---|---|
| Drop the initiation | Rejected: the old handset would only say that no server answers |
| The unauthenticated refusal packet | Rejected: old releases report it only for another handshake version or overlay |
| Finish the handshake in the old layout, and reject it as unauthorized with a text | Chosen. It keeps about 10 lines, and the old release logs the reason |

`ClusterVersion` is never below 3, also while the table lists a stored record of an earlier server: that server cannot return without an upgrade.

## Working in parallel

Eight engineers reserved files before editing them. Reservations of whole directories, and ones held during long tests, blocked the package moves for up to
15 minutes; `wire/version.go` and `docs/architecture.md` were the most contended files. Reserving only from the first edit to the commit ended that.
Scenario tests with pinned seeds flipped with unrelated changes: 14 more bytes in a member record turned three red.
