# A radio without its sound card keyed the transmitter every second

- **Found by** an independent tester (a model). `heard` also counted frames as played.
- **Cause.** Each restart of `aplay` drained the queue into its pipe, which looked like a working output.
- **Fix.** A failed device counts as blocked until it has taken silence for 1 s. Frames that it may not have played are reported and replayed, and the presence is `sound_off`.
- **Test.** `TestFailedSoundCardKeysNoTransmitterAndLosesNoBurst`.
- **Cost.** Playback resumes 1 s later.
