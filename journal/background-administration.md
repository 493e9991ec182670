# Administration below the calls

## Problem

`BenchmarkAdministration` at 400,000 handsets on three servers, one run on a host that other jobs loaded:

| Command | Seconds | Elections | Slowest grant | Server memory |
|---|---|---|---|---|
| `roster export` | 19 | 129 | 1.1 s | 1,074 MB |
| `handset list` | 14 | 70 | 1.1 s | 1,026 MB |
| `backup` | 35 | 102 | 0.7 s | 742 MB |
| `restore` | failed after 54 | 68, and 64 refusals | 8.7 s | 1,223 MB |

No single range was expensive: one scan takes about 10 ms. But a leader ran 21 of them in one iteration, the entry server decoded 64
answers on its loop, and a caller repeated its request after 150 ms while the answer was still in transit, which ran the scan again.

## Options

| Option | Result |
|---|---|
| Pages within a range, by key | Needs an ordered index or a sort per page. A range is already a small enough unit. Not built |
| A budget of bytes per second | Needs a cost per byte, which differs by machine and by command. Not built |
| Snapshots encoded on another goroutine | Needs immutable records in every state machine. Not built |
| One job per iteration, then a wait as long as that iteration took | Chosen. It measures time through the scheduler alone, so it costs nothing in the simulator |

The other changes were not measured one by one; each has its own test.

- A page is a 64th of the ring and is decoded outside the loop. Presence is asked only for that page, of its replicas.
- A retry is ignored while a large answer is in transit.
- A change of more than 2,500 members takes several entries. It is checked whole first, but is no longer atomic.
- An import started a new term in every range, which was 64 elections per restore. Epochs compare by generation first, so that went.
  The 4 s without grants stay: an earlier hold may still run.
- The audit store read before each write through a cache that its memtables filled. Those reads were a quarter of a server's CPU
  time during an import. It now has a cache and Bloom filters, for about 10 MB.
- Fragments counted as load. With the CPU saturated by an import, admission then refused 8 presses in two of three concurrent runs.

The results are in `docs/administration.md`. An earlier series, with the heap growing by 25% between collections, had the same
absence of elections at 735 to 831 MB per server.

## Failures

Two runs at 400,000 on a host with a load average above 60 had 203 and 493 elections during the import, although the event loop was
at most 31% busy. The same code had none in three runs on a quiet machine. Garbage collection is a third to a half of the CPU time, and
we suspect its pauses when threads are descheduled, but did not confirm that.

Deleting or reading a group of 100,000 is still one step of up to 0.2 s.

## Session 2: command times of an earlier commit

These figures were in `docs/administration.md`. They were not measured again.

The table is for three servers with 64 ranges and the CLI on one 32-core AMD EPYC machine, while 24 handsets press. It gives the
range of three runs, in seconds, as of commit `65295f2`. No run had an election or a refusal.

```sh
go test ./test/operations -run - -bench Administration -benchtime 1x
```

| Command | 40,000 handsets, 6,000 groups | 400,000, 60,000 | Slowest grant at 400,000 |
|---|---|---|---|
| `roster import`, first | 3.3 to 4.0 | 27 to 32 | 96 ms |
| `roster import`, unchanged | 0.9 to 1.4 | 8.6 to 14 | 71 ms |
| `roster export` | 0.8 to 1.1 | 7.3 to 9.3 | 44 ms |
| `handset list` | 0.7 to 1.0 | 6.4 to 7.5 | 42 ms |
| `group list`, `handset list --tag` | 0.14 to 0.23 | 0.8 to 1.0 | 21 ms |
| `audit --limit 10000` | 0.6 to 0.8 | 0.9 to 1.1 | 55 ms |
| `incident open` with 5% of the handsets, of which 3 s are `--wait` | 3.2 to 3.4 | 4.2 to 4.3 | 63 ms |
| Import of four groups with a quarter of the handsets each | 1.3 to 2.0 | 16 to 18 | 139 ms |
| `group show`, `member remove`, `group delete` for one of those | 0.03 to 0.07 | 0.2 to 0.5 | 195 ms |
| Any command for one handset or an ordinary group | at most 0.06 | at most 0.27 | 31 ms |

With 400,000 handsets, three servers 15 ms apart and four cores for all, `backup` takes 37 s, `restore` onto an empty overlay 75 s,
and `restore --overwrite` 140 s.
Each of the three servers holds the whole directory. With 400,000 handsets that takes 1.2 GB, and 1.6 GB during a restore.
On 15 servers with 4,096 ranges the first import of 40,000 takes 7.8 to 8.4 s, and every handset record is complete after 20 s
(`go test ./internal/deployment/roster -run - -bench Import -benchtime 1x`).
