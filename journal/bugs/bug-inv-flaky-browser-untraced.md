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
