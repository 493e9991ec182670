# SIP tests failed when a frame expired under CPU load

- **Found by** a run of the whole suite on shared cores: `TestReinviteWithoutOfferEndsHold` missed 3 of 20 frames.
- **Reproduced** in six tests, with about 35 clusters on two cores.
- **Cause.** The tests required every frame live, but a handset must skip a late one (P3). In each of 41 measured gaps, the newest missing frame was at least 367 ms old when the next one arrived.
- **Fix.** `requireLiveFrames` accepts a gap only if that age is at least 300 ms. The last frame must arrive. The test of a server's crash still accepts no gap.
- **That was too loose:** a gateway that blocked for 450 ms passed 3 of 3 runs. A gap now also needs 150 ms of stalls that `clustertest.TimerProbe` measured in that period, and that gateway fails 3 of 3.
- **Failed attempt.** With pauses of up to 0.6 s for 40% of the time, half of the runs fail, because a burst's last frames expire. Excusing those frames did not help: the next downlink check then received audio that the test had not sent, probably the gateway's tone. They are still required.
- **Test.** With a gateway that drops one frame in either direction, `TestReinviteWithoutOfferEndsHold` still fails.
- **Limit.** With about 55 clusters on one core, tests still fail: a burst's last frames expire, a press gets `no_quorum`, or a cluster does not start.
