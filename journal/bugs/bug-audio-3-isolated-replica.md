# audio-3: an isolated follower acknowledges the talker for 4 s

Found by an independent tester (a model), in the audio path. Listeners behind other servers lost up to 3.5 s.

- **Cause.** Nothing told the talker that its replica reached no other.
- **Fix.** A replica that accepts frames polls another every 300 ms. If all leave four polls unanswered, its acknowledgements say so, and the talker adds
  a second path. Polls declare no server down. A handset of the previous release is told by `RouteChanged` once the heartbeats have failed.
- **Failed attempts.** `RouteChanged` alone still lost 1.28 s. With two polls instead of four, queues of 105 ms raised the traffic by a factor of 2.06, above a test's limit of 2.
- **Test.** `TestAudioBypassesAReplicaThatReachesOnlyTheTalker`: up to 2.98 s were lost before.
- **Cost.** About three pings per second and pair of servers instead of one, during bursts.
