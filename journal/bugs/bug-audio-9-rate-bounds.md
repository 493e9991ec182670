# audio-9, audio-10: the limits on repairs and on a relay's uplink are exceeded

Found by an independent tester (a model), area audio.

- **Symptom.** A listener of 20 groups got 860 repairs in 1 s instead of 192. A relay sent 2.2 times its budget with frames of 400 bytes.
- **Cause.** The repair quota was per subscription, and its fixed windows allowed 288 within a second. The relay only measured, and took a partial window for a whole second.
- **Fix.** `clock.WindowLimit` enforces both over any second. The quota is per handset, and the relay extrapolates its rate.
- **Tests.** `rate_bound_test.go`: 896 repairs and 1,028 kbit before.
- **Cost.** Children request from their server what the relay omits.
