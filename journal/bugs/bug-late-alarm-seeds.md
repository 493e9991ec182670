# Late alarms in about 1 of 1,000 simulated seeds

Found by the simulator.

| Build | Seeds | Cause |
|---|---|---|
| `90483e9` | 200163, 202695, 202856, 204698 | The console's three servers failed. [K96](bug-K96-console-misses-a-hub.md) has fixed that since |
| `90483e9` | 202459, reported as lost | The console had every alarm. Its simulated user miscounted alternating presses, which `47cb4aa` has fixed |
| `ebc35d6` | 303874, 501624, 505418 | Every server that the sender had ever known was down. Only servers that had just been added ran |

In the last three, no server had the alarm, so the limit of P6 had not begun. It arrived within 0.2 s of a known server's return.
The checker's further limit, of 2 s from the press, assumed that a handset knows every address.

- **Fix of the checker.** A `server_outage` record can name one handset. The simulator writes it while no server answers that the handset's present run has had as
  a bootstrap address or in a session. It suspends only that further limit. All three seeds pass with this change alone.
- **Tests.** The checker's cases "alarm waits although its sender knows a running server" and "alarm is late after a server has confirmed it", and
  `TestAlarmWaitsForAServerThatItsSenderKnows`.
- **Rejected, not built.** Naming further servers in each registration: a refresh takes 15 s, and needs a majority. Announcing each new server to every handset: a
  server can be added after the known ones have failed, so the checker's assumption would still be wrong.
