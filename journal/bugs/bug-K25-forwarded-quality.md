# Call-quality metrics lost an interval with a heartbeat

- **Found by:** The project's own journal (call-quality.md).
- **Symptom:** With 5% loss between servers, 216 of 232 bursts were counted.
- **Cause:** A new registrar acknowledged an interval as soon as it had queued it for the first registrar's heartbeat.
- **Fix:** The first registrar confirms it by returning it without counts, and only then is it acknowledged. This starts with
  protocol version 3. An interval still counts twice if its acknowledgement is lost and the server that counted it fails: no
  survivor can know whether it was counted, unless the metrics were replicated before each acknowledgement.
- **Test:** `TestForwardedQualitySurvivesLossBetweenServers`. The double count has an expected-to-fail test.
- **Cost:** One more datagram per forwarded interval, which stays in the reports of the handset for one more refresh.
- **Failed attempt:** Acknowledging the interval of a failed server without counting it removes the double count. It loses those that the server
  never got: 57 to 63 of 65 were counted with all 20 seeds of `TestQualityCountsSurviveRegistrarCrashAndClose`. Those report the outage, so it was not kept.
- **Second failed attempt:** The registrar sent the ID of each counted interval with bursts to the other replicas. The expected-to-fail test passed, but that took
  1.88 datagrams per listener and burst, so the unlisted traffic was 7.23 against a budget of 5.80. By the code, a registrar that is cut off would still count twice.
