# C4 (K115, K116): random seeds lacked the triggers of the worst bugs

Seeds from 1,000,000,000 select three new kinds, so lower seeds keep their scenarios. Failures among the first 600, 200 of each kind, with the same checker:

| Kind | Trigger of | f440436 | b8700b3 |
|---|---|---|---|
| `site_link` | audio-1 | 123 | 0 |
| `delay_step` | audio-2 | 8 | 5 |
| `repeated_change` | core-7 | 50 | 0 |

**Wrong guesses.** A cut between only the servers of two sites failed no seed at f440436: the handsets must lose the other site too.
Delay steps without restarts failed none either, because audio-2 needs a new handshake.
