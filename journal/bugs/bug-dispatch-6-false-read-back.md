# Unrelated speech counted as a read-back

- **Found by** an independent tester (a model). A queued press, an emergency, speech after `SetSelection`, and buffered speech from before the order (gateways-6) each did. `acknowledge` could name an order that was never played (gateways-9).
- **Cause.** Any hold with a higher token counted, and any delivered frame started the wait.
- **Fix.** A transmission is marked at its start. With `Config.ReportsTalk` only frames that the output has taken count.
- **Test.** `TestUnrelatedBurstIsNoReadBack`, `TestSpeechFromBeforeAnOrderIsNoReadBack`.
- **Cost.** A radio that keys before the order has ended gives no read-back.
