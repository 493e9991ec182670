# seeds-14: an alarm is sent only to failed servers for 3 s

- **Found by** random seed 1624192 (P6 `late_alarm`, 3.2 s). Three of four servers were down, and the handset had sessions to all four.
  It is no regression of `8b81cf3f`: the seed also fails on that commit's parent, with another handset's alarm after 3.5 s.
- **Cause.** All requests of a handset share the rotation of `Pool.PickEntry`. Two other requests, which the running server could not answer
  without a majority, took each of its turns. The alarm's first nine attempts went to failed servers, while their interval grew to 1 s.
- **Fix.** After the first, every fourth attempt of an unconfirmed alarm goes to all live sessions. The seed's slowest alarm now takes 678 ms.
- **Test.** `TestReportReachesAServerWhoseTurnsOtherRequestsTake`.
- **Cost.** One more datagram per other session, about 0.6 s and 2 s after the press and then every 4 s, until a server confirms the alarm.
- **Rejected without a trial.** A separate rotation for the alarm would repeat a lost report to a responsive server only after all failed ones.
- **Limit.** The repetition of a stored alarm, and all other requests, still depend on the shared rotation.
