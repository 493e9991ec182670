# design-7: SIP moved queued speech into the fallback group

- **Found by** a reviewer (a model), by reading.
- **Symptom.** Speech for a group reached every enrolled handset.
- **Cause.** `Proxy.Redirect` took the queue along.
- **Fix.** It returns the queue, which a listener without a caller sends in the earlier group. Only the open request moves, after the tone.
- **Tests.** `TestSpeechFromBeforeTheFallbackToneStaysInItsGroup`, `TestRandomSpeechIsStoredOnceInTheGroupThatItsCallerWasTold`.
- **Cost.** Emergency speech from before the tone is heard only after the cut. The caller gets the tone for speech that is not live.
