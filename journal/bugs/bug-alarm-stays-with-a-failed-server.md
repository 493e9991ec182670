# A handset sent every report of an alarm to one failed server

- **Found by** the simulator (seed 321521 of `ebc35d6`). Three servers that the handset knew were running, and the alarm waited until the failed ones returned.
- **Cause.** A pick counted as unanswered only one round trip after the latest pick. That server had been paused shortly before, and each repetition came sooner
  than its estimate, so it always preceded the servers with any unanswered pick. All requests that may use any server had this mistake.
- **Fix.** The time counts from the first unanswered pick, and is at most 300 ms.
- **Test.** `TestReportsLeaveAFailedServerWithALongRoundTrip`, which failed before. The seed passes. A scripted pause and crash did not reproduce it in 24 seeds.
- **Cost.** With a round trip above 300 ms, a repetition goes to another server sooner.
