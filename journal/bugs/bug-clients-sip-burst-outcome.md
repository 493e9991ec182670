# A SIP caller was not told that its speech was not live or not stored

- **Found by:** The project's own list of known issues.
- **Symptom:** With all servers killed after the grant, a caller who talked and released heard nothing for 20 s, against P7.
- **Cause:** The floor proxy ignored `EventLiveLost` and the storage events. It also said nothing if a hold ended while speech from
  before the caller's release was still queued.
- **Fix:** Three tones: not live; not stored, or unconfirmed for 10 s; and stored after that warning. MCPTT has no message for these, so a
  console gets the tones too. A tone stays queued until it has played whole.
- **Rejected:** A tone for each stored burst. It would come about 1 s after the release, and replace the start of the reply.
- **Test:** `TestCallerHearsThatItsSpeechInAnOutageIsNeitherLiveNorStored`, `TestCallerHearsTheOutcomeOfItsBurst`.
- **Cost:** A tone replaces up to 540 ms of a burst that starts during it, or that has delayed it for 30 s. A caller who has hung up is not told.
