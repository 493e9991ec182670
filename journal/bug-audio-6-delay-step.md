# audio-6: a slower or lossy route makes idle servers refuse presses

Found by an independent tester (a model), area audio, who also suspected steady loss.

- **Symptom.** After the handsets' delay rose by 70 ms, servers at a utilization of 0.05 refused presses for 80 s. A steady loss of 6% at the servers did the same.
- **Cause.** Either symptom alone set the link's limit, and nothing tested whether the lower rate had helped.
- **Fix.** Delay alone is refuted by a prompt datagram from another server, which a queue in this link would delay too. Delay alone or loss alone is refuted if it persists
  below 75% of its peak rate for 2 s in all. The earlier estimate is then restored. Delay together with loss is never refuted.
- **Tests.** `TestConstantDelayIncreaseCausesNoLastingOverloadRefusal` and `TestSteadyLossCausesNoLastingOverloadRefusal`: 83 and 129 refusals before, none after.
- **Failed attempt.** Requiring the 2 s in a row took 10 s under loss, whose repairs make the rate fluctuate.
- **What remains.** Steady loss, or a delay step at a lone server, still causes refusals for some seconds, since a policer or a queue looks the same at first.
