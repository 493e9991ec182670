# The audit log outside the ranges

## Problem

Each range kept its newest 4,096 records in its replicated state, with 20 names each. One group changed 5,000 times
lost 904 entries without a word. Alarms could not be recorded at all, because they happen without a majority.

## Options

| Option | Verdict |
|---|---|
| Raise the limit | A year of records is loaded at every start and sent with every snapshot |
| An archive per range, on its replicas | Every query asks up to 4,096 ranges, and every handoff must move an archive |
| A Raft range for the log | Needs a majority, and its state is in memory |
| The whole log on every server | 1,000 copies |
| Every server archives what it sees, and copies it to the voters of range 0 | Chosen; the only one built |

A record's key is its time, the range's version and a hash of its content. So the three replicas that apply one command
store one entry, archives merge in any order, and a restore may be repeated.

A first design let a server delete its records once the archivists had them. Two servers with opposite views of range 0
could then each delete on the other's word. Keeping them until they expire has no such race, and refills the archivists
if all three are lost.

The copy protocol is a cursor per source. Its numbers are at least the wall clock in microseconds, so an empty or old
disk needs no incarnation number. Daily digests were rejected: one late record would resend the day of a roster import.

A query asks the other servers first and the archivists second. In the other order, a record in transit is missed by both.

## Bounds

A snapshot keeps the last command's records, and up to 64 KiB of the last five minutes, for a replica that crashes between
applying and archiving. By estimate, not measurement, 300 servers filling a new archivist at once would occupy its event
loop with JSON; senders therefore pace themselves to 5 MB/s in total.

Records that the first release wrote have no version. They keep a sequence of zero, so that a replica that replays them
agrees with one that has them in a snapshot. An old record of over 20 names can still appear twice, once shortened.

## Checked

A real upgrade of three servers from 69fb68a, one at a time, kept all 310 earlier entries and duplicated none.
