# download-1: three unavailable bursts blocked every other download of a handset

- **Found by** an independent tester (a model) of the core, from the code. It was reproduced only in the simulator.
- **Cause.** A download kept one of the three slots while it retried, which lasts as long as both stores of its burst are unavailable.
- **Fix.** A refusal frees the slot, and the waiting download with the fewest refusals gets it. At most three requests run, each with its backoff.
- **Test.** `TestDownloadsOfUnavailableBurstsBlockNoOther`, which failed before. Its first version killed both stores, which also took the range's majority and failed without the trigger.
- **Cost.** Of many unavailable bursts, each is retried less often. A new download waits up to one backoff of 4 s.
