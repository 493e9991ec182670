# relay-1: relays carry nothing on links of 40 ms

- **Found by** the project's own runs.
- **Cause.** A listener takes a relay only if one repair still meets the deadline, with a margin of 75 ms. At 40 ms each way, that needs about 410 ms.
- **Failed attempt.** A margin of 40 ms. An incident of 500 on nine simulated servers, 40 ms with 18 ms of jitter, 2% loss in runs of three, two seeds:

| Margin | Relay share | Datagrams per listener-frame | Playout delay p50 | Lost frames |
|---|---|---|---|---|
| 75 ms | 0 | 0.95 | 201 ms | 1 |
| 40 ms | 0.22 | 1.45 | 261 ms | 148 |

The relays then cost the servers more than they save. Refusing them is right until a child can be repaired sooner than through its server. **Open.**
