# Credentials without a private key crashed the process

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** `Connect` with `&client.Credentials{}` panicked on the loop's goroutine.
- **Cause:** Only loading from a file checked the keys.
- **Fix:** `Connect`, `AddHandset`, `Renew` and `Credentials.Save` return `ErrInvalidConfig` for a missing or mismatched
  private key, and for missing or malformed CA keys. `SetCredentials`, which has no result, logs that error and keeps the
  current credentials.
- **Test:** `TestMalformedCredentialsAreRefused`, `TestCredentialsWithoutPrivateKeyAreInvalid`.
- **Cost:** None known.
