# clients-204: a caller's stalls used up its maximum burst

- **Found by** an independent tester (a model).
- **Symptom.** Speech within the limit was lost.
- **Cause.** Each stall was filled with silence, and its late frames followed.
- **Fix.** A backlog after a pause shows a stall. The hold then fills no more, and speech that the silence has displaced follows as a further burst.
- **Tests.** `TestStallsCostNoSpeechWithinTheMaximumBurst`.
- **Cost.** After a stall, suppressed silence is shortened to 140 ms.
