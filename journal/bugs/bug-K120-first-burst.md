# K120: browser tests lose audio on a busy host (partly fixed)

- **Found in** runs of `failover.test.ts` and `recordings.test.ts` under CPU load.
- **Symptom:** up to 3 s of silence against a limit of 1 s; "played 73 of 175 frames live". In each failure that was traced, the loss began
  in the burst's first 0.5 s, before any fault.
- **Cause:** the first 2 s of a page's first burst cost the test 1.05 cores instead of 0.65, much of it in the renderer's worker threads, probably for compilation.
  With five busy loops on two cores, the talker's main thread then stalls for up to 1.1 s, and its frames expire. The page says so and stores them.

  | Attempt | Frames that did not arrive, of about 180, in each run |
  |---|---|
  | None | 59, 120, 136, 107, 65, 156 |
  | Wait 5 s after the sign-in | 71, 0, 11 |
  | The page encodes 100 frames when it loads | 19, 58, 5 |
  | Chromium may not raise its threads' priorities, as it does as root | 0, 0, 0, 41, 21, 0 |
  | An earlier burst | 0, 0, 0, 0, 0, 1 |

- **Tried and reverted:** five tests measured the second burst. Two copies at once on two cores then passed 6 of 6 failover cases instead of 3 of 6,
  but that is an easier workload, which hides the bug.

## The two causes

A trace of a first burst of 3 s showed what later bursts lack.

| Cause | CPU time of both pages' browser, first burst | Later burst | First burst after the change |
|---|---|---|---|
| V8 optimizes libopus (the renderers' thread pools) | 604 and 623 ms | 187 and 216 ms | 104 and 107 ms |
| Chromium animates its own microphone indicator (browser and GPU processes) | 992 and 1,030 ms | 442 and 458 ms | 475 and 514 ms |

- **Fix in the page:** It runs 300 synthetic frames through an encoder and a decoder when it loads. The encoder's complexity is 5 instead of 10,
  and the level meter is drawn less often while its timer is late.
- **Fix in the tests:** `--use-fake-ui-for-media-stream` removes the animation. The tests' Chromium has no GPU, and as root it ran the animation
  at a higher priority than the pages. No limit or workload of a test changed. Reduced motion, kiosk mode and an animation scale of zero had no effect.
- **Result:** Frames of a first burst that did not arrive, of 160 to 380, on two shared cores with two more busy loops. The versions alternated.

  | Version | Each run |
  |---|---|
  | Before | 205, 173, 144, 209, 143, 205 |
  | The page's fix | 26, 8, 0, 63, 117, 0 |
  | Also without the animation | 45, 5, 2, 0, 0, 1 |

- **Reproduction:** With the kernel's `sched_autogroup_enabled`, busy loops compete with Chromium only if each has its own process session.
- **Cost:** Every page load pays for the compilation, also that of a listener. The lower complexity may cost speech quality, which was not measured.
- **Open:** The lease check and the sockets are on the main thread, so speech is not live while that stalls. It is [stored](bug-web-2-speech-before-a-release.md).
  A cure needs the session in a worker. `known_issues.test.ts` imposes a stall, and is expected to fail.
  On two shared cores each, at a load average of about 95, the tests of failover and recordings passed. With two more busy loops at 115, 5 of those 13 still failed.
