# K1: damaged audio went unnoticed until its other copy was lost

- **Found by** the project's documents.
- **Cause.** A checksum was verified only on a read.
- **Fix.** Each store reads all its audio about 10 minutes after its start and then daily, and asks the partner to replace what is damaged.
- **Test.** `TestDamagedAudioIsReplacedWithoutARead`.
- **Cost.** Up to 10 MB/s of reads during a pass.
