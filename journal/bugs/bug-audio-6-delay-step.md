# audio-6: a slower or lossy route makes idle servers refuse presses

Found by an independent tester (a model), area audio, who also suspected steady loss.

- **Symptom.** After the handsets' delay rose by 70 ms, servers at a utilization of 0.05 refused presses for 80 s. A steady loss of 6% at the servers did the same.
- **Cause.** Either symptom alone set the link's limit, and nothing tested whether the lower rate had helped.
- **Fix.** Delay alone is refuted by a prompt datagram from another server, which a queue in this link would delay too. Delay alone or loss alone is refuted if it persists
  below 75% of its peak rate for 2 s in all. The earlier estimate is then restored. Delay together with loss is never refuted.
- **Tests.** `TestConstantDelayIncreaseCausesNoLastingOverloadRefusal` and `TestSteadyLossCausesNoLastingOverloadRefusal`: 83 and 129 refusals before, none after.
- **Failed attempt.** Requiring the 2 s in a row took 10 s under loss, whose repairs make the rate fluctuate.
- **What remains.** Steady loss, or a delay step at a lone server, still causes refusals for some seconds, since a policer or a queue looks the same at first.

## A steady loss near the threshold

- **Found by** `TestSteadyLossCausesNoLastingOverloadRefusal`, which had 4 refusals after an unrelated change.
- **Cause.** A loss of 6% is below the threshold of 5% in many samples, and those did not count toward the refutation although their rate was low.
- **Fix.** They count if they have half that loss.
- **Result.** With seeds 1 to 10, refusals end after 4 to 9 s instead of 7 to 11 s.
- **Failed attempt.** Counting a sample below half the peak rate twice passed seed 1, but took 4 to 12 s.
