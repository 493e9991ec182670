# seeds-2: a reopened incident's old bursts are reported as missed

Found by running `TestReopenedIncidentReportsNoEarlierBurstAsMissed` with other seeds, in the simulator only.

- **Symptom.** A handset that restarts while an incident is closed and reopened gets notices for the bursts that it played before.
- **Cause.** It asks for the bursts of its present membership. For 3 s a server answered from a cached authorization, whose last membership was the previous one.
- **Fix.** Such a request reads the directory again.
- **Test.** That test now runs 60 seeds, of which 3 failed before. 400 seeds pass.
- **Cost.** One read of the directory, batched per group, for each query that follows an assignment or a slow join.
