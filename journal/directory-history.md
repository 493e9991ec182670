# History in the directory

This extends `access-after-restore.md`, and replaces what older entries say about the 32 closed incidents of a range
and about `recording_retention` as a setting of each server.

## Problem

The directory knew only the present, and recordings are about the past. Members lost a closed incident's bursts when its
name was used again. A restore let a member fetch what was said while it had been removed. Old bursts carried a talker's
new name. A server that was enrolled later kept bursts for 24 hours where the founders kept 90 days. A member that left
its group went on hearing the incident that the group had brought it into.

## One switch for the new rules

Old and new replicas apply the same log during an upgrade, so they must compute the same members. Commands get minor
version 2 only when every server announces protocol version 2, and the first such command sets a flag in the range. The
flag is needed because a server that has just started reports version 1 for a moment, and its commands would otherwise
fall back to the old rules.

Keeping two incarnations of an incident looked harmless enough to do without the flag. It is not: an old replica that
installs such a snapshot finds the oldest one, which has no upper bound there, and gives its members the later bursts.

## The revision of a removal

| Option | Outcome |
|---|---|
| The Raft index of the removal | Old snapshots have none. Each replica would have to assume its own snapshot's index, and they differ |
| The directory's version (chosen) | Stored per group by every release. Zero stands for the group's version, which is a safe upper bound and equal on all replicas |

## Leaving an incident with its sources

| Option | Outcome |
|---|---|
| The server that takes the removal also edits the incidents | A crash between the two steps leaves the member in |
| The incident's leader polls its sources | Two hundred groups cost a hundred reads a second, and a tag needs a scan of every range |
| Sources list their incidents | Opening needs a write, and so a majority, in every source's range |
| The handset's record decides (chosen) | It already receives every change of its groups through the outboxes, and holds its tags. It needs a majority there too, and catches up afterwards |

Assignments from two ranges arrive in any order. So a source carries the version at which it was read, and only a later
tombstone counts; a lapse carries the version of the selection, and is ignored after a newer one. An incident that is
opened from another inherits its members' sources, because otherwise closing the first would empty the second.

## The overlay's retention

It is one entry of the revocation list, which every server already has on disk, merges by version and restores into
range 0. A second distribution mechanism would have repeated about 200 lines. A configured value uses its length in seconds
as its version, so the longest wins without coordination; an operator's uses the time, and so overrides all of those.

Putting each group's retention in that list was rejected: it can have 60,000 entries, and every change makes every
server rewrite the file and check its sessions. Stores read a group's retention from its range instead.

## Restore

A member that the audit log shows as added after the backup, although the backup has it, was absent in between. Its
membership now starts at that addition. `restore` and `recover` call the same `CorrectGroup`. Making `recover` export,
correct and import each range would have been one path throughout, but loses the writes between export and import.
Audit records now carry their members as data. The parser of their text remains only for entries that were stored earlier.

## Creating 60,000 groups

The benchmark's set-up on 1,000 servers timed out again and again. The first guess was the outboxes, which turn each
membership into about one log entry and 22 datagrams. The simulator showed otherwise (1,000 servers, 4,096 ranges, five
sites 15 ms apart, free CPUs, 2 ms per write): the outboxes never held more than 12,000 entries, and were empty within a
second of the last request. But "one request" for 500 groups was 51 consecutive ones of 145 ms each, 7.4 s in all, under
one timeout of 10 s. Real handshakes and disks need add only a third, and each retry began again at the first request.
Each request now has its own timeout. With 20,000 datagrams per second and server and 10 ms per write, 60,000 groups with
834,000 memberships of 400,000 handsets then took 92 s in 340 requests. None failed, the slowest took 569 ms, and 19 s
later an archivist had entries for all 60,000 (one simulated run).

The warning `cannot write the audit archive` had another cause. Every server sent a transfer to the three archivists every
200 ms, each transfer is one fsync, and they shared one queue of 256 jobs with the archivist's own writes and reads.
Transfers now get a quarter of that queue, and their pace counts the fsync.

## Repeatable exports

The first idea was to read `index.csv` back. But investigators open it in a spreadsheet, which rewrites delimiters, dates
and long numbers, and an interrupted export has no index at all. So a hidden log gets a line after each file, and the tables
are derived from it. A burst is fetched again if its file's checksum differs.

18,000 bursts took 98 s with one request at a time. With 16 they take 51 s, which now includes an fsync per file and a
second request for who heard it (one run each, on a busy machine). That request is two thirds of the time. Answering it outside the
leader's background queue raised its rate from about 400 to 750 per second, and was not kept: listing 100,000 members must not delay calls.

## Revocations after a restart

With seed 904498 a restarted server sent audio 20 ms after its start to a handset that had been revoked while it was down,
and learned the list about 60 ms later. Refusing handshakes until then would have delayed alarms. So the server drops only the handsets'
requests for audio, until its list is as new as that of a server that has not just started, or for 2 s. It asks every server with which
it opens a session, since audio can come only over those. The first test passed without the fix, because gossip usually wins the race.
This does not cover existing subscriptions when a partition or a pause ends; those end when the list arrives.
