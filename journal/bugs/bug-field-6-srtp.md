# field-6: SRTP failed after a new key, and refused valid offers

- **Found by** an independent tester (a model).
- **Symptom.** Audio stopped after a rollover. An MKI, `UNENCRYPTED_SRTCP`, `RTP/SAVPF` or a plain first stream got 488 (field-7). A failed TLS handshake was not logged (field-9).
- **Cause.** Both rollover counters restarted, and the parser took one form.
- **Fix.** The gateway tries the caller's possible counters, and changes its own SSRC. It parses those forms, and logs the handshake.
- **Tests.** `TestCallerMayKeepOrRestartItsRolloverCounterWithANewKey`, `TestEachFormOfASecureOfferIsAnswered`, `TestFailedHandshakeIsLogged`.
- **Cost.** None.
