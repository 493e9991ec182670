# seeds-22 has no reproduction

Seed 12039370 showed it at 7d72c679, and passes since the timing of other changes has moved; its cause was not fixed.
Three scripted searches found no failing seed: a listener that joins while two replicas drain and the third restarts (600 seeds), the same with three
random drains and 5% loss (600), and 80 listeners that join an incident during those changes (150). The trace is in [release-audit](../release-audit.md).
