# Reports and leads that were tried again

Each ran once on real processes on loopback, at `e5d3472` or with the fixes that followed it, unless its row says otherwise. The host was shared and often overloaded.

| Report | What was run | Result |
|---|---|---|
| operator-49, `heard` | Three servers, one on `f440436`: backup, removal, burst, `restore --overwrite` | [Fixed](bug-operator-49-heard-in-an-upgrade.md) |
| operator-49, certificate | Ten Go handsets were revoked, enrolled again and talked at once. Then 20 SIP calls of such an account. Both with and without a cut-off server | Only SIP with the partition failed. [Fixed](bug-operator-49-new-certificate-revoked.md) |
| K4, and three alarms that opened again | Three servers and three alarms. One server was cut off and then wiped. `alarm acknowledge` went through it before the cut, through it during the cut, or through another | **Open.** All three reopen in the second case, and none in the others. No rule can confirm on a cut-off server and survive the loss of its only disk. Refusing instead was not built: a dispatcher who reaches only that server could then answer no alarm. `TestAcknowledgementSurvivesTheLossOfACutOffServer` is expected to fail |
| K12 | `test/upgrade/run.sh` from `f440436`: without loss, with 5% (the rule of [upgrade.md](../upgrade.md)), and with 5% and a load of 240 s | No `upload_refused` beside 1,001, 996 and 1,839 stored bursts. `69fb68a` was not tried |
| K19, K21 | The same | No wrong answer among 11,173 and 20,064 of the first and third run. The second had 117 P7 violations: its restarts outlasted the load, so final reads got `connection refused`; one earlier read timed out. Both reports concern `e83e423`, which was not tried |
| K93 | The same | **Open,** no fix tried. Without loss no violation, and gaps up to 46 ms. With loss 75 and 144 gaps above 200 ms, up to 287 ms, of which 2 and 16 outside the restarts. Also 3 and 1 losses of up to 80 ms, and 1 and 2 `overloaded`. The host's share was not separated |
| K86 | Two Chromium pages on their group's controller, which was paused for 200 frames; three times | 0, 1 and 0 of about 462 frames lost; 210, 70 and 120 ms of silence |
| K94, K15, K100 | `ringtalk sim` with `site_isolation.json`, seeds 3, 11, 12, 13 and 14 | No violation and no `no_quorum`. 1, 2, 2, 0 and 1 missed of about 7,300 pairs. The slowest grant on an idle floor took 832 ms. The original workloads of K15 and K100 were not rerun |
| Another monotonic clock | Eight times, one or all of three servers and one of three talkers were killed, and restarted in a time namespace 4,000 s behind to 116 days ahead. The servers lost their runtime directories | 56 grants with rising tokens; 48 stored bursts whole; the alarm stayed |
| audio-1, pages | Talker and listener on two of three servers, whose link was cut during the burst. The controller was the talker's, the listener's or the third | All of 778 frames, and no silence. The pages still reached every server |
| audio-1, SIP | The gateway's site was cut from a handset's, clients included, in six groups with controllers in all sites. Each side then sent 100 frames | The handset played 100 each time. The phone got 145 to 158 RTP packets, whose content was not checked |
| Above 96 servers | `ringtalk bench`: 120 servers, 300 handsets, 50 s; a controller killed, a site isolated for 10 s, a controller wiped | No violation, 280 of 280 presses granted, no frame lost. An earlier run beside the test suite had 113 violations, and was invalid: its generator lagged by 2.5 s |
| Noise | Read the three calls of `ReadMessage` against the library's source, and the send counter | Nothing found: no handshake state is used after a failure, and `send.go` stops at the last counter |
| Pebble | Read `pebble.go`, `lineage.go` and `guarded_fs.go`, but not the library | Nothing found: a failed fsync halts the store and is never repeated |
| raft | Read `node.go`, `raft_message.go` and `election.go`, but not the library | Nothing found beyond [core-50 and core-51](bug-core-50-51-slow-disks.md) |

## Three leads, tried in the simulator

| Lead | Result |
|---|---|
| The grace period of an enrollment with wrong clocks | No bug with one clock wrong by an hour, on the issuer or the cut-off server: both use the ring's time (`TestOneWrongClockDoesNotMakeAMissedEnrollmentCountAsRevoked`) |
| Readiness when every audit store has failed | Archivists stay ready. Another server that restarts is unready, since it cannot confirm a second copy of its entries. It is ready within 0.25 s of one store's repair |
| Two servers restart during a cut between two sites | With 3, 6 and 9 servers, one with recovering replicas stays unready during the cut (40 s observed), so that no further one is stopped. All are ready within 2.75 s of its end |

K93 does not show in the simulator: 18 runs of 60 restarts, with 2.5% loss at each host, had gaps of at most 190 ms
(`TestRollingRestartWithLossOnEveryLinkCausesNoLongGap` is a shorter one). They lack the earlier release and a busy host, so it stays open, without a failing test.
