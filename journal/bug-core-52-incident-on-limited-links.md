# core-52: an admitted burst of a large incident overloads limited links

Found by an independent tester (a model), area core. **Open; no fix was tried.**

- **Symptom.** Three servers with links of 6,000 packets/s, 1,200 handsets and an incident of 300 members, with no fault: 299 to 1,037 violations of P3 per real run, gaps of up to 3.3 s,
  `no_quorum` and ended holds. The simulator has 760 with the same workload.
- **Cause, inferred and not traced.** Admission charges a burst's steady rate, and admits any below 40% of the capacity. The first batch to every subscriber and standby,
  its acknowledgements and its repetitions are not paced.
- **Test.** `TestBurstsOfALargeIncidentOnLimitedLinksCostOnlyNewPresses` is expected to fail.
