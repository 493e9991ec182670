# Restoring and saving 400,000 handsets

## Still open

- `restore --overwrite` of 400,000 handsets onto a serving overlay takes 140 s: 12 s for the handsets, 25 s for an hour of
  audit entries that held the whole import, and 80 s for the ranges, which go one at a time to spare the calls.
- The command of dcdc0b6 sends no import plan, so with it the servers still resend the directory.
- A repair pass is all or nothing: one scan that times out repeats all. Digests per pair of ranges would spare nearly all
  of its 2.4 million memberships. After `recover` at this size the command ends with the warning that the repair continues.
- After `recover` right after such an import, the repair's read of the audit log takes 90% of the survivor's event loop for about 20 s. That cost 19 of 108 presses
  (`overloaded`) and up to 7 frames in 343 of 3,031 pairs. Pacing it would leave removed members their access for longer.
- Encoding one of 64 ranges at that size stops the event loop for 50 to 90 ms. More ranges, or an incremental snapshot, would shorten that.
- Both remaining archivists send an erased server the same records. One sender, or two that start at different ends, would halve its 96 s.

## Problem

The restore of 400,000 handsets and 60,000 groups onto an empty overlay failed near range 23 to 30 of 64 with "no majority",
although every server ran. All figures are for three servers 15 ms apart, which share four cores with the command, on a busy machine.

## Causes

1. Each restored range began its repair at once, and compared itself with ranges that were still empty. It sent each of them all
   of its memberships, 250 per log entry, and got a tombstone for each record's group. The import then replaced all of that.
2. A leader dropped a bulk command after 5 s in its background queue, whatever its sender's deadline. Behind that traffic, each
   attempt of an import expired and went to the end of the queue. The 31 s of a failure were the call's timeout for 2 MB.
3. An import's entry exceeded what a leader kept for a lagging follower, so the slower follower got snapshots. Encoding them took
   39% of one profile. The first profile had pointed to the transport's comparison of queued messages, which was not the cause.
4. Once the ranges were in, each leader scanned all 64 at once. The scans exceeded their 5 s, ran all the same, and the next pass
   met the same queues. The repair never ended, and `roster export` failed with "no majority".

| Change, cumulative | Result |
|---|---|
| dcdc0b6 | Fails after 30 ranges |
| The sender's deadline; a longer log (2, 3) | No failure, but 28 ranges in 240 s |
| The import names all ranges of its restore, and the comparison waits for them (1); 8 MB in flight while no range serves | 82 s, with the repair unfinished |
| Three scans at once; expired reads are skipped (4) | 65 and 86 s, repaired |
| The audit log follows the repair | 73 and 75 s; 84 s while 300 handsets call |

The last row is slower at its best, but steadier. Right after an import, the repair read the backup's own entries as they
arrived: 22 s of a 32 s restore of 40,000. The wait ends 30 s after the latest import, so an interrupted restore is still repaired.
The removals from the recent audit entries do not wait.

## Reading the audit log

A page of 128 KiB took three round trips, and all three archivists sent it. Now one sends it and the others a digest, and the
command reads six periods at once. A backup took 156 to 188 s, and takes 37 s; the two changes were not timed apart. Larger
pages were rejected, because each is decoded on the event loop.

`recover` read the whole log before it rebuilt, to repeat removals that the ranges repeat themselves since protocol version 3.
Without that, the first grant after an import of 40,000 comes after 15 s instead of 45. At 400,000, 64 concurrent rebuild orders
exceeded their timeout and 39 failed. With four per survivor, the command takes 31 s.

## A proxy's body limit

| Option | Verdict |
|---|---|
| Smaller audit pages | A range has 2 MB, and old backups have large pages |
| Compression | No bound: 0.9 MB for such a range |
| Parts in the range's log | Needs a majority of some range for any large request, and an import deletes the parts of others |
| The whole body, and parts after a 413 | Every large request would first fail |
| **Parts in memory, for any request** | The answer names the part's server, so a load balancer may spread them. A failure repeats the upload |

## Session 2: an erased disk, and a reboot of all

Three servers with 400,000 handsets in 64 ranges, 15 ms apart. They share three cores with a driver of 300 handsets, on a machine
whose load varied between 50 and 190, so the times are rough.

| Change, cumulative | Missed pairs during the rebuild | Erased server ready | All ready after a restart of all |
|---|---|---|---|
| Before | 538 of 3,593; 25 presses refused | Not within 46 s, nor 200 s after the next reboot | 115 s |
| Paced snapshots; offers of audit keys | 0 in the first 200 s. Then 183, while the driver itself lagged by 200 ms | After about 230 s | 19 s |
| Audit records in their stored form | 0 of 7,993, and none in a second run | After 96 and 97 s | 11 s |

- **Calls.** Each leader encoded the snapshots of its 32 ranges in a row: 2.9 s of its event loop. It now has 512 KiB in flight, or one snapshot.
- **Readiness** was not stuck, as I had assumed. Each archivist sent its whole log to the others, and a received record counts as a new arrival,
  so the erased server's log was then sent back twice. Keys now go first, and only missing records follow.

## Session 3: replay after `recover`

A recovered range refused all recordings until it had read the last hour of the audit log, since a removed member may be back. After an import that
is 460,000 entries. The first refused request now corrects its own group, from the archive's index by target. That omits the deletions of handsets,
whose certificates stay revoked, and whose names' next holders get no burst from before their enrollment.
