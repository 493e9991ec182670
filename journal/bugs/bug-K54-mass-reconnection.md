# K53, K54, K55: reconnections displace calls, Raft and alarms

Known from the release's own runs; reproduced by an independent tester (a model), area audio.

- **Symptom.** Three servers with links of 6,000 packets/s and 2,400 handsets. One server's restart filled all three links for 20 s, ended holds and caused
  `no_quorum`. After a restart of all, alarms took up to 18 s. The first connection of the same handsets kept the links full for 37 s.
- **Cause.** A congestion collapse. Counts by message kind showed no single source: handshakes were admitted at 1,000 per second whatever the link carried, every
  subscription of every handset was told of the restart at once, each repeated its requests by itself, and their timeouts were shorter than a full queue.
- **Fix.** Work for which no user waits gets what calls leave, and waits at its source.

| Change | Reason |
|---|---|
| The handshake rate starts at 100 per second and follows congestion and load | Each handshake causes 10 to 20 datagrams |
| A cookie tells a dialer that it is queued. It then repeats every 2 to 5 s, and dials no further bootstrap address | Initiations alone were 8,800 per second |
| Servers, dispatchers, and handsets with a press or an alarm mark their initiation as urgent | They skip that queue |
| Callbacks and answers to deferrable datagrams wait for that queue | Each invites a handshake |
| Notices of a new route get the spare capacity, and registrar hints slow down on a busy server | They filled the links of the two healthy servers |
| A replica whose handsets still wait comes last in routes | Talkers otherwise sent to two replicas, and admission charged the idle one |
| Requests to a silent server share a datagram every 3 s, and other subscriptions wait 310 ms for a reply, unless a user waits | A full queue doubled them |
| Two servers exchange at most 200 partly filled datagrams per second | Bridging 600 groups took 2,500 per second |
| A full link's samples never raise a known limit | The estimate had doubled, since it counted dropped datagrams |
| At the least intensity, a silence gets a NACK per 240 ms instead of 160 ms | Queues at busy servers multiplied the traffic by 2.01 on average, now 1.87 |
| A large group's second standby is asked only once the other two parents are overdue | It added about 10 datagrams to each gap |
| A round of receipts goes to one parent | Each parent stored and acknowledged it |

## Results

`ringtalk sim --workload` with the tester's workloads, violations before and after, one run each:

| Workload | Before | After |
|---|---|---|
| One server restarts | P2 40, P3 210, P8 1 | None |
| The same in a surge | P2 133, P3 463, P8 15 | None. Other runs had P3 0 to 22, and one had P2 47 and P8 14 directly after the kill |
| All restart | P3 1, P5 128, P6 22; 97% of bursts missed | P3 194; 65% missed |
| `delay_spikes`, `busy_stalls` | None; 11 and 791 frames lost | None; 2 and 1,006 (four seeds: 467 to 1,141 before, 634 to 1,581 after) |
| `lte_trace` | P3 65 | P3 28 |

## Wrong turns

- Extending the new replica's warm-up made talkers send to two or three replicas for 14 s: P3 rose from 190 to 753 in the surge.
- Pacing every "unknown session" answer hid the restart from handsets that pressed.
- The time in the queue and the cookie's round trip counted as delay of the link, so frames counted as older for 30 s. Two tests failed with
  half of 16 seeds. The response now states the queue time.
- Treating a server as silent after 1 s quadrupled the bridged frames on links with 1% loss.

## Tests

`reconnection_test.go` in `internal/testing/scenario`, and `admission_test.go` in `internal/network/transport`.

## Cost

Reconnection is slower: 2,400 handsets need about 12 s to return to one server on such a link, and 20 s if all restarted. Messages between busy servers wait up to
5 ms. An idle handset notices a failed server about 0.6 s later. The initiation and the response of protocol version 3 have two more bytes.

## What remains

The tester's scripts, once each on a loaded machine: `k54-without-surge.sh` and `k53-connection-surge.sh` pass. `k55-restart-all.sh` has no violation of P5, P6 or P8, but 253 of P3.
`k54-failure-in-surge.sh` still fails (P2 1, P3 40). In an earlier run, with 72% of the link as capacity and a load average near 80, it had P2 31, P3 357 and P8 4, so that reserve
is proved only in simulation. `k53-connection-surge.sh` failed then too, with its handsets' timers 1.2 s late.

- **K55.** After a restart of all servers, a listener hears nothing until its first handshake is admitted.
- **K54 in a surge.** The calls of the failed server fill the other two links within 300 ms, and the elections then need 2 s for their four lossy hops. The table has six seeds of that workload.
- **K51, K52.** A limit that falls is still found only by the congestion that it causes.

| Attempt | Seeds with ended holds |
|---|---|
| None | 5 |
| Predicting the queue from the server's own counts, to tell handsets sooner | 4 |
| Also omitting audio while that queue is long | 3, with more audio violations |
| The prediction, and 77% instead of 80% of the link as capacity | 2 or 3 |
| 72% alone | 1 |
| The prediction and 72% | 0 |

The last needs a reserve that `TestSurgeAboveThePacketLimitOfTheLinksCostsOnlyNewPresses` forbids: with 72%, the links carry 52.5% of their limit, and it requires 55%. It was therefore not kept.
`known_issue_full_link_test.go` shows K52 to K55. In its simulation of K53, 2,700 handshakes share the ordinary receive queue with the presses of a surge, of which about 250 get no answer; no hold or audio is lost.
