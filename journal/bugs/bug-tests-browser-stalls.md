# Browser tests that fail while the host stalls

Traced by an independent tester (a model), after a CI run with 17 to 26% steal time.

| Test | Finding |
|---|---|
| `recordings.test.ts`, "could not send" | It counted the frames that the microphone captured between the release and the page's handling of it, which the page rightly drops. With a stall of 150 ms, the previous release stored 224 of 231 frames, of which 223 preceded the release. The test now counts those, with the same tolerance |
| `dead_zones.test.ts`, "time limit" | The CI's failure was attributed to a regression, which c66177a7 fixed. A stall of 1.1 s at the limit also fails it, on the previous release too. The gateway waits 500 ms for the last frames, and an upload waits for the release of the key, which the test holds on purpose. It is unchanged |
| `failover.test.ts`, four bursts | Alone they passed 12 of 12 times at 8 to 21% steal, with at most 150 ms lost. The previous release, run beside eight of those, passed 7 of 8. The CI's loss of 4.6 s during a pause did not repeat, and is not explained |
| `console_search.test.ts`, "cannot know" | The starved listener had played 16 of 60 frames, and the console said so |
| `handset.test.ts`, "scan plays another group" | It failed with a load of 60 on five cores. By reading, late frames of the selected group let the scanned one play. That was not confirmed |
