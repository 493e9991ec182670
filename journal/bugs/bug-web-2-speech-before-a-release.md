# web-2: a page lost speech, and said that the burst was stored

- **Found by:** a developer (a model), who searched for other members of the class of [page-1](bug-page-1-cut-recording.md).
- **Symptom:** The user released during a stall of the main thread of 1.1 s. The recording had 36 of 91 captured frames, and was marked complete.
  A microphone that the system had muted or suspended also caused no notice, and a muted one kept the floor.
- **Cause:** After a stall, Chromium delivers input before the audio thread's messages, and the release discarded those.
  Nothing compared the captured frames with the duration of the hold.
- **Fix:** A release or a new press disables the track at once, and takes effect when the audio thread has echoed a marker after its last frame.
  Frames after the input's timestamp are dropped, and so are those of a muted track. Over 0.5 s without a frame causes the notice of a missing part or end,
  and the microphone's timeout of 3 s ends the hold.
- **Test:** `web/e2e/stalls.test.ts`. Its cases of a stall and of muting failed before. It sets the track's `muted` property; no real device was muted.
- **Cost:** A release waits for one exchange with the audio thread. A shorter interruption than 0.5 s is not reported.
