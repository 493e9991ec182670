# Servers without a limit refuse presses after a site's isolation

Found by simulating the full `storm.json`.

- **Symptom.** Six presses got `overloaded` 1.5 s after an isolated site returned, although nothing was limited.
- **Cause.** A session counts the datagrams that a partition dropped when it resumes. Many servers' sessions resume over several samples, while returning handsets
  wait for handshakes. In that state a loss of 2% counts as a full link, and three such samples set a limit.
- **Fix.** A server does not count what another sent during a silence of 1 s or more.
- **Evidence.** Two runs with 45 servers had 7 and 5 samples of false congestion, and none after the fix. They had no refusal, and the full storm was not repeated, so its cause is inferred.
- **Tests.** `TestEndOfAnIsolationCausesNoOverloadRefusal` (a false load of 2.9 before), `TestDatagramsOfAServerOutageDoNotCountAsMissing`.
- **Failed attempt.** The same rule on handsets lowered the loss rate in their quality reports.
- **Cost.** Losses on a rarely used session between servers are no evidence of congestion.
