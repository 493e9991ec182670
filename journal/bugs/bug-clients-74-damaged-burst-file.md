# clients-74: a damaged file of bursts lost all of them, or stored altered audio

- **Found by** an independent tester (a model), in the clients.
- **Cause.** The file had no checksum, and any error of decoding discarded every record.
- **Fix.** Each burst has a CRC-32. The intact ones are uploaded, and `EventBurstStoreFailed` reports the damage.
- **Test.** `TestDamagedStateKeepsExactlyItsIntactBursts`, which failed before. The tester's script for a truncation passes. That for a flipped bit
  still fails, because it expects the damaged burst intact.
- **Cost.** Five bytes per burst, which earlier releases ignore. A damaged burst is discarded whole.
