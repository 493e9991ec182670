# media-6: a server ignores NACKs after a link has become faster

- **Found by** the simulator, in [seed 1000400542](bug-F9-audio-seeds.md).
- **Cause.** By the round trip of the listener's latest Subscribe, its NACKs seemed to have crossed their frame.
- **Fix.** A NACK replaces that round trip with the session's present one, if that is below a quarter of it.
- **Test.** `TestLostFrameOnALinkThatBecameFasterIsRepairedPromptly`.
- **Cost.** A smaller improvement still waits for the next Subscribe.
- **Failed attempt.** Taking any lower value failed `TestFullLinksRecoverDuringASurge` and `TestRollingRestartOfBusyServersBreaksNoPromise`, presumably by answering more NACKs on full links.

Simulations before and after that attempt, media-5 and audio-2:

| Run | Before | After |
|---|---|---|
| `delay_spikes`, seeds 2 and 3 | No violation; 4 and 11 frames lost | No violation; 5 and 7 |
| `busy_stalls`, seeds 2 and 3 | No violation; 19.9% and 13.1% of bursts missed | No violation; 18.5% and 16.2% |
| An LTE trace, seeds 2 and 3 | 32 and 39 violations of P3 | 32 and 39 |
| 1,200 seeds from 1,000,500,000, with `--stub-cryptography` | Five fail, among them 1000500016 | Five fail, with 1000501084 in its place |

Those five were not traced. Seed 1000400539 fails only with that attempt.
