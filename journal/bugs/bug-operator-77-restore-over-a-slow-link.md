# operator-77: a restore failed over a slow link

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** At 1 Mbit/s, an audit page of 2.9 MB failed with "i/o timeout", in every repetition.
- **Cause.** The whole body had 20 s, and its transfer counted toward the request's 60 s.
- **Fix.** Each 32 KiB has 20 s, and the request's timeout restarts while the body arrives. The caller's access is checked again each time,
  so that a revoked caller cannot keep a slot. Enrollment bodies are smaller than one chunk, and keep their limit.
- **Rejected.** A timeout in proportion to the size: it still assumes a bandwidth, and delays the failover from a paused server.
- **Test.** `TestSlowBodyFailsOnlyIfItStallsOrItsCallerIsRevoked`. The tester's script passes.
- **Cost.** A dispatcher or operator that sends 13 kbit/s occupies a request slot until its body ends.
