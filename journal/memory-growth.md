# K65, K59: memory growth and unready clusters

One server's RSS had been seen to grow from 69 to 187 MB in 45 minutes. That workload was not recorded, so two others ran on three servers, with a heap profile
after a collection at each sample. No code was changed.

| Workload | Live heap | RSS |
|---|---|---|
| 300 handsets, 100 groups, 40 presses per second, 26 minutes | 18.0 MB at minute 4, 19.6 MB at minute 26 | 87 MB at minute 2, then 105 to 114 MB from minute 6 on |
| 6,259 cycles in 8 minutes: create a group and an incident, connect a new handset, talk, delete both | 21 to 75 MB | 95 to 233 MB |

The first has no growth that a profile can attribute. In the second, these held the most after 8 minutes:

| Holder | Size | Bound, from the code |
|---|---|---|
| Streams without listeners, for their counters | 14 MB | 10 minutes |
| Closed groups, for access to their recordings | 10.5 MB | Their retention |
| Handset records | 5 MB | The handsets exist |
| Location index of the recordings | 3.5 MB | None per group name |
| Floor arbiters | 2 MB | None until the replica is closed |

The last two keep about 0.9 kB for each group name that was ever used. That is unbounded, but needs 100,000 names to explain the observation. Removing an arbiter
touches the proof that a lease has expired, and was not tried. The original growth therefore remains unexplained.

K59, a fresh cluster that stays unready, did not recur in 120 starts of 3 or 9 servers, each on one core of a loaded machine.

## Why the entries of unused names stay

Two designs were examined in the code, and neither was built.

| Design | Obstacle |
|---|---|
| Drop a location when the directory discards the closed group | Each store remembers what it has published. It would not publish a reused name again, whose bursts could then not be found |
| Drop the floor too, and start new floors above the range's highest dropped token | Listeners take a jump of an idle group's token for missed bursts. Without that minimum a reused name repeats tokens |
