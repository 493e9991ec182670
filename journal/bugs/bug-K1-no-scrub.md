# K1: damaged audio went unnoticed until its other copy was lost

- **Found by** the project's documents.
- **Cause.** A checksum was verified only on a read.
- **Fix.** Each store reads all its audio about 10 minutes after its start and then daily, and asks the partner to replace what is damaged.
- **Test.** `TestDamagedAudioIsReplacedWithoutARead`.
- **Cost.** Up to 10 MB/s of reads during a pass.
- **Side effect.** The first version drew a random delay at each start. That changed every simulated execution, and
  `TestSlowLinkOfOneServerCausesNoRefusal/delay_and_loss` (one refusal) and `TestSustainedQueuesReduceRepairWithoutAStatementOfTheServers` (2.94 against 2.5) failed.
  The draw is removed. Neither test runs long enough to scrub, so those failures are real, depend on the seed, and are not fixed.
