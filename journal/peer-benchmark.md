# Comparing cost per frame with Mumble and NATS

Problem: the same bare `sendmmsg` loop costs 7.4 to 8.2 µs per datagram on the shared development machine and 5.9 on an
idle one, so a target such as "half of the best peer" means something only within one run. The results are in
`docs/cost.md` of commit `e83e423` and in `benchmarks/results/peers.json`; the figures here predate [cost-reduction.md](cost-reduction.md).
Figures marked (loaded) are single runs on the shared machine and show only direction.

## Choices that change the answer

| Question | Options | Choice and reason |
|---|---|---|
| Receivers | The load generator's shared sockets and batched loop for Ringtalk; or a socket and goroutine per client for every system | The second. On loopback the sender pays for waking the receiver, and NATS over TCP cannot use shared sockets. Ringtalk's handsets therefore run on a small driver of the benchmark |
| Interval | A window inside continuous speech; or one whole burst | A whole burst of 4.8 s, near the mean burst of radio traffic. It has no edge error when a server has a backlog, and it charges Ringtalk for floor control |
| Packetization | Our default of 3 frames against the peers' 1; or equal | Equal decides the targets. The other gives 0.37 and 0.10 and would meet both, but packetization alone gives NATS a factor of 2.6 to 2.9 and Mumble 1.7 to 2.0 |
| Delay | With Ringtalk's jitter buffer; or without | Without, since the peers' clients have none |
| Relay CPU | Difference of the client process with and without relays; or the thread CPU clock around each step of a relay | The thread clock. It omits the receive system call, but does not depend on the other 1,800 clients |

## What went wrong

- The first version measured 4 to 9 s after the joins, before almost any handset had refreshed its subscription: 163
  exchanges where the steady state has about 2,240. Mumble's pings were included, so this favored Ringtalk. With a longer wait
  the burst contains 2,253.
- Counting messages by kind showed that a group of 1,000 or more always sent 2 frames per datagram when asked for 3, even
  without relays (243,878 datagrams instead of 160,000). The limit now applies only above a 20 ms round trip: 6.2 to 3.9 µs per
  frame at 1 x 2,000 (loaded). One committed measurement (run 4, home server, 1 x 1,000: 4.7 µs, p99 27 ms) has the delays of 2 frames
  per datagram, probably from a round trip estimated during the mass connection. It is kept.
- In one run at a load average of 100, relays carried almost none of the measured burst and the servers delivered all of it. The
  cause was not determined. Read the relays' share beside their result; it is 80% in every committed measurement.
- Mumble needs about 50 s to connect 2,000 clients, because it announces each join to everyone. The peers are therefore
  deployed once for both packetizations.
- Started by root, Debian's `murmurd` changes to its own user and cannot open a temporary directory; `uname` prevents that.

## Where Ringtalk's time goes (perf, loaded)

| Case | In `sendmmsg` | Next largest |
|---|---|---|
| 1 x 2,000, 1 frame | 74% | AES-GCM 8%; receiving and copying to the sessions 7% |
| 100 x 10, 3 frames | 47% | Decrypting and handling incoming datagrams 16%; `ppoll` with its wake-ups 13%; AES-GCM sealing 5% |
| 1 x 2,000 with relays, 3 frames | 36% | Relay bundles 14%, of which the children's tags 9%; Go scheduler and monitor thread 13%; subscription refreshes 5% |

- Small groups: the bare loop is already 0.48 of Mumble at 1 frame, so 0.5 leaves no room for encryption. At 3 frames it is 0.33
  and Ringtalk 0.75. There a batch has only 9 listeners, so its wake-up, the talker's acknowledgement (1 datagram in 10) and floor control
  are not amortized. Reaching 0.5 needs a third less CPU, and no single item is that large.
- Relays: the miss is 3% at 1 frame and 10% at 3. A cheaper tag than HMAC-SHA-256 was considered and not built, since the
  whole tag is 9%. Relays already carry 80% of the frames, the limit of 200 relays with 8 children; more children would cost uplink.
- Home server: 8% (1 frame) and 16% (3 frames) more CPU and 1 to 2 ms more delay for small groups, and no measurable
  difference for large ones. With three servers and one group per handset it saves almost no sessions, so this
  benchmark shows its cost and not its possible gain.
