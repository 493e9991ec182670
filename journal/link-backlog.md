# A limited link's queue must drain before it overflows

Problem: [K54, media-2 and core-52](bugs/bug-K54-link-backlog.md) were one collapse. A server learned of its full link from samples of 250 ms, after 500 to 750 ms.
By then its queue was 100 ms long, and it dropped the batches that carried the news.

Datagrams offered per second in K54's test, on two links that carry 10,000 together. The calls needed 9,000 before the failure.

| Time after the failure | Total | First copies of frames | NACKs | Probes | Repeated frames | Between servers |
|---|---|---|---|---|---|---|
| 0.5 to 1 s | 18,600 | 2,900 | 3,300 | 3,600 | 2,100 | 1,500 |

So the link forced almost nothing, and the code doubled the load.

## Each change

Cumulative. Counts are for seeds 1 to 4 of that test.

| Change | Ended holds | `no_quorum` | Listeners with over 1 s lost |
|---|---|---|---|
| None | 16 | 178 | 536 |
| The delay is estimated per datagram. Batches share a datagram from 20 ms, and the link is full from 40 ms | 15 | 109 | 253 |
| No repairs from 60 ms | 7 | 126 | 147 |
| Sharing from 8 ms and a backlog from 25 ms, which talkers are told too. No redundant copies | 6 | 61 | 128 |
| Servers exchange a datagram per 20 ms | 4 | 51 | 35 |
| A backlog from 15 ms | 0 | 3 | 0 |
| Final thresholds, with a flag of its own for the backlog (12 seeds) | 0 | 0 | 0 |

The early warning matters most. Behind a full queue, frames are too old to wait for the next batch.

## Wrong turns

- Omitting audio from 80 ms of delay saved no hold (9 instead of 7), and cost 937 listeners their audio.
- Omitting only bridged frames changed nothing.
- A backlog from 10 ms at the link's full rate also occurs in a plain surge. With 1% loss in runs of three, listeners then lost audio: 7 violations in three seeds instead of 1.
  A queue that drains at 80% of the rate separates a sustained excess from one large batch. With a threshold of 25 ms, the two affected seeds had 1.
  With 35 or 50 ms, one of 6 further seeds of K54 ended four holds.
- One NACK per silence and no repetitions by the talker during a backlog gave about 100 violations per run on those lossy links.
- Keeping the reduced intensity of repair during a backlog ended five holds in one of four seeds.
