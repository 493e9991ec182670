# When an export is complete

Status 0 should mean complete and final, and the hourly job of a healthy cluster should get it. Three things conflict with that.

| Problem | Options | Choice |
|---|---|---|
| Answers change | (a) Mark an answer final once all have heard it, except for orders. (b) Always ask again | (b). Under (a) a later replay by a live listener is missed, and any group with one absent member was asked each time anyway. An unchanged answer adds a short line instead of a copy |
| Bursts expire at the start of `--from 24h` | (a) Fail. (b) Always warn. (c) Warn unless the directory has that period | (c). With (a) or (b), a job whose period exceeds one group's retention complains forever. A saved period ends at the start of its newest burst, which is a time of the servers' clocks |
| Bursts are in progress | (a) Fail. (b) Wait. (c) Leave them to the next export | (b) for a past period, which has no further bursts. (c) for an open one, which in a busy overlay always has some |

Listing unstored bursts among the `recordings` was rejected: consoles would offer bursts that cannot be played.
A wrong guess was that a search lists holds without audio. It does not, so the code for them was removed again.
