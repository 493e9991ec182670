# After a stall, a SIP caller's queued speech was discarded, and the cut recording was complete

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** The gateway was paused for 1.5 s. After a hang-up or a pre-emption 146 of 200 frames were stored, and 195 at the time limit.
- **Cause:** The backlog of fix-64 reached the handset only through `SendFrame`, which needs the hold. A change of codec discarded it too.
- **Fix:** The proxy declares its backlog with `SetBacklog`. A hold that ends adds the unsent part to the handset's copy, and only the
  upload then states the burst's end.
- **Rejected:** Keeping the floor after a hang-up delays the account's next call, which may be an emergency, and does not cover a
  pre-emption. `Resume` with `UploadBurst`, as a page uses them, would change how every SIP hold ends.
- **Test:** `TestBacklogIsRecordedIfTheHoldEndsFirst`, `TestBacklogOutlastsAChangeOfPayloadType`.
- **Cost:** Listeners get no live end of such a burst, and must replay its rest.
- **A lease expiry, pre-emption or time limit during the stall** (also clients-50, by a second tester)**:** The hold ends before the gateway reads the packets, so they are not recorded, and the recording is complete at the last sent
  frame, as for any handset whose lease expires. A caller that had released meanwhile was not told. It now gets the revocation
  (`TestCallerThatReleasedInAStallIsToldThatItsHoldEnded`).
  [A later fix](bug-clients-50-hold-ends-in-a-stall.md) records that speech.
