# `heard` counted a SIP call on hold as listening

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** No RTP packet went to the phone, and `heard` said that it played the whole burst live.
- **Cause:** The gateway discarded frames without `ReportUnheard`.
- **Fix:** One place reports each frame that is not sent: as `other_group` on hold or without a call, and as `frames_lost`
  during a tone or if it cannot be transcoded.
- **Test:** `TestCallOnHoldDoesNotCountAsListening`, `TestFramesThatCannotBeTranscodedDoNotCountAsHeard`.
- **Cost:** None known.
