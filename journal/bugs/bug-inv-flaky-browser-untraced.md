# Browser tests that fail under load (open)

- **Found by** a review of the journal (by a model): inv-flaky-failover, inv-flaky-browser and inv-flaky-stall.
- **Runs**, on five cores of a shared host. `failover`, `devices` and `handset` passed 4 times alone at 7d72c679, and once in the whole suite with three workers.
  With four workers and other tests on the same cores, at a host load average of about 60, two existing tests failed once:

  | Test | Failure |
  |---|---|
  | `handset.test.ts`: "scan plays another group" | The listener still got frames of the scanned group after the selected group's talker had captured 25 frames |
  | `console_search.test.ts`: "a console says what it cannot know" | Its listener played 16 of 60 frames |

- **Cause.** Not traced. Both passed in one later run alone, and both fit a page that lacks processor time (K120). Neither test was changed.
- **inv-flaky-stall.** By reading, the stall moves the hold, and the upload that completes its recording waits while the next press is down. It was not reproduced.

## Causes found later

- **Chromium's own pages.** Each context is a window, which loaded two pages of the omnibox. Three empty contexts took 6.0 s of CPU time, and 1.4 s without those.
  That work began with each sign-in, and so coincided with the first burst. The tests now disable the two features.
- **The scan test asserted speed:** that the selected group's audio had arrived 25 frames after its grant. It now waits for that group's first frame.
- **Five tests assumed that a burst plays whole**, which one stall of about 0.3 s prevents. They now read the audio thread's own count, and then replay the burst (three),
  repeat it (one), or expect the matching answer (one).
- **Not fixed.** With four to seven files at once on four cores at 25% steal, microphones deliver nothing for over 0.5 s and holds end. The page reports that, and any test that talks then fails.
