# K96: alarms were up to 19 s late while one server was cut off from its peers

- **Found by** an independent tester (a model) of the core, and by the stricter checker in about 1 of 300 seeds.
- **Cause.** A console watched three servers. In the real run, senders closed 15 ms after `stored`, so they did not report to the hubs, and no console watched
  the cut-off server. In the seeds, the three failed together, or a ring with one site named only two, or a new hub was announced 5 s late.
- **Fix.** A console watches every hub, at least six servers, and keeps one for a minute after it was last named. Those beyond the first three are refreshed every 5 s.
  Servers announce a change of hubs at once.
- **Tests.** `TestConsoleSeesTheAlarmOfTheOnlySurvivingHub`, `TestConsoleSeesTheAlarmOfAHubThatIsCutOffFromItsPeers`.
- **Cost.** Three more sessions per console in three sites, and 0.6 more refreshes per second.
- **Limit.** An alarm waits if its server is no hub and is cut off, and its sender is gone before it has reached a hub.

## A cut-off server that is no hub

| Change | Result in simulation | Test, which failed before |
|---|---|---|
| Servers name up to 8 peers that they do not reach, and consoles watch those too. One that has lost most peers names none | Among 15 servers, an alarm at the instant of the cut takes at most 1.3 s instead of the whole partition, and one 20 s later under 1 s | `TestConsoleWatchesAServerThatIsNoHubOnceItsPeersHaveLostIt` |
| `Close` waits for the first reports to the hubs | A sender that closes at `stored` still crosses the partition | `TestSenderThatClosesAfterStoredStillReportsPastACutOffServer` |

- **Cost.** A console keeps dialing up to 8 failed servers. `Close` takes its full second after an alarm that no console has shown.
- **Rejected.** Watching every server: a console would need 1,000 sessions in the largest ring.
- **Still open.** The failure detector needs over 1 s. More than 8 cut-off servers are not named. Then only the sender can carry the alarm.
- **Wrong turn.** Each newly named server made the console refresh at once. In a large ring the lists differed and displaced each other, so it refreshed without end (seed 120).
  An entry that displaces another now waits for the next refresh: `TestListsThatExceedTheLimitDoNotCauseARefreshEach`.

## A console in a page

- **Cause.** A page watched only its two gateways, so it waited for the whole partition.
- **Fix.** Gateways name the same unreachable servers to their consoles. A page opens up to four further WebSockets to them, which carry only alarms and acknowledgements.
- **Test.** `web/e2e/cut_off_server.test.ts`, with real processes. Its first version passed without the fix, because the sender's handset reported to the hubs itself.
- **Cost.** The message `unreachable_servers`, which older pages ignore. A console sends one HTTP request per second to each of up to 8 failed servers.
  It dials only one that answers, because browsers delay all WebSockets after many have failed.
- **Rejected.** Putting these connections into the pool would let a server without a majority become the primary gateway.

## Failed attempt: watching every server of a small ring

With up to 16 servers, each named all others to its consoles. `TestAlarmOfACutOffServerThatIsNoHubReachesTheConsoleWithoutItsSender` then passed. But a watched server exchanges alarms
and keepalives like a hub: `TestAlarmTrafficOfServerThatIsNoHubIsBounded` measured 867 against its limit of 2, and larger rings gained nothing. The change was dropped.

## A side of more than 8 servers, or of half of them

- **Symptom.** In a ring of 30, a console that started while a site was cut off never got that site's alarms. Nor did any console get those of one cut-off server beside nine failed ones.
- **Cause.** A server named no unreachable peer if it could not name all. It also omitted those whose last record was `stopping` or `draining`, such as a server that restarts into a partition.
- **Fix.** It names a sample of four, which alternates between the sites and replaces one server every 2.5 s. One running server suffices for its side, whose hubs a Go console then keeps.
  Samples displace no complete list: a Go console keeps them apart, and a page uses them only without one. A page rotates its four connections among more servers that answer.
- **Tests.** `TestConsoleThatStartsDuringAPartitionSeesTheAlarmsOfALargeSide`, `TestConsoleFindsEachCutOffServerAmongManyFailedOnes` and `TestConsoleWatchesAServerThatIsCutOffSinceItsGracefulRestart`
  failed before. `cut_off_servers.test.ts` covers the page, which also passed once with four real servers, one isolated and one killed.
- **Cost.** The field `is_sample`. During such an outage a console dials one more server every 2.5 s, and a Go console watches up to 8 more. Consoles also dial a server that restarts.
- **Still open.** The first alarm takes over 1 s, since the failure detector does. Among many failed servers of its site, a cut-off one waits for its turn in the sample.
