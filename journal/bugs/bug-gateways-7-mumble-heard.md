# gateways-7: Mumble counted undelivered audio as heard

- **Found by** an independent tester (a model).
- **Symptom.** Discarded orders were `live`, and replays `replayed` (gateways-8, inv-heard-mumble). `acknowledge` took an unplayed order (gateways-9). Interrupted bursts and replays were not listed (gateways-20, clients-207).
- **Cause.** A frame counted when the gateway got it.
- **Fix.** It counts when TCP has acknowledged it. Receipts wait for that, and the rest is missed.
- **Tests.** The tests of `mumble/heard_test.go`.
- **Cost.** Receipts, and the move to a private call, are up to 200 ms later.
