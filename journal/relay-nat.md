# Relays through NAT

## Problem

The server gave the relay's address to the child, and told the relay nothing. A filtering NAT in front of the relay dropped
the child's handshake, so the relay share of `storm_cellular` was 0.06: only the tenth of the relays without a NAT worked.

## Design

The server also sends the relay the child's address, and the relay sends one 5-byte datagram there. The child's handshake
retransmissions are the other half of the simultaneous open, so the child needed no new state.

| Question | Chosen | Not built |
|---|---|---|
| Symmetric NATs | Count failures: 4 offers per listener, 16 per relay that nobody has reached | Comparing the addresses that two servers observe. It needs two servers, is wrong for a handset that reaches them over different networks, and misses firewalls |
| Failure report | None; the offer expires | Naming the relay as rejected, as before. Symmetric children then suspend working relays |
| Keepalive | The probe accompanies the subscription's refresh | Its own timer, as before: the same datagrams, but a second wake-up of the radio |
| Versions | Both sides require an equal `RelayVersion` | Keeping the CBC-MAC tag for released handsets |

## Findings

- **Offers of relays that were about to move.** A joining handset first subscribes at a replica. On the incident of
  `storm_cellular` alone, 979 of 2,514 connected children found that their relay had left. Skipping such relays cut the
  offers from 4,877 to 3,466 and those refusals to 230. The share stayed at 0.41.
- **A wrong test for late batches.** Sending late batches directly saved 17 of 17 lost frames when the talker's uplink
  was 240 ms late for 300 ms. The first version compared the age of a batch's oldest frame with the least such age in the
  burst. A first batch of one frame then made every later batch of four look late, and all children left their relays. The
  simulated tests had 30 ms links and batches of two; the test with Linux NAT found it.
- **Children blamed relays for a late talker.** While the server sent late batches directly, each child found its relay
  silent or lossy: 728 left within 5 s of a controller's crash. Ignoring batches with `BatchIsDelayed` raised the share of
  `storm_cellular` from 0.33 to 0.50 on the redesigned media path (one seed).
- **No gain from faster offers.** Six offers 2 s apart instead of four with a backoff also gave 0.50, with a fifth more offers.
- **A server with several addresses** answers from the one that its route selects, which a NAT drops. The test with Linux
  NAT found this too. `listen` avoids it; answering from the dialed address (`IP_PKTINFO`) is not built.
- **Mixed versions, on real processes** (3 servers, 130 handsets, 12 s, loaded host): released servers with new handsets
  and the reverse lost no frame and had a relay share of 0. New servers with new handsets had 0.72.

## Relays raise missed bursts on links with outages

One incident of 400 members on 6 servers for 40 s, with the links of `storm_cellular` without DRX; three seeds, 15,650
pairs. With relays the share is about 0.5.

| Media path | Missed without relays | With relays |
|---|---|---|
| Released | 6 | 27 |
| Released, late batches sent directly | | 26 |
| Redesigned, an early version | 3 | 16 |

The incident of `storm_cellular` alone (2,000 members, with DRX and the faults; one seed) on the redesigned path missed 9 of
20,070 pairs without relays. With them it missed 38 of 22,058, at a share of 0.47, and had one gap of 243 ms during a drain.

The main cause is the time that a relay takes. A frame reaches a child's downlink about 75 ms later, so an outage of that
downlink needs to last 200 ms instead of 275 ms to lose it. With exponential outages of mean 40 ms, that is by calculation
e^(75/40) = 6.5 times as likely, which matches the measured factor for the relayed half of the listeners. No repair can
recover that time, because the child's own link is down. Packet logs of the four worst cases each showed an outage of the
child's downlink of 200 to 330 ms; in two, the relay had fallen silent just before.

| `storm_cellular`, redesigned media path, one seed | Relay share | Missed in the incident, of 16,886 | Missed in all groups | Violations |
|---|---|---|---|---|
| Children leave relays when the talker is late | 0.33 | 14 | 0.109% | None |
| Present | 0.50 | 23 | 0.120% | 2 of P3: 11 and 12 frames of one burst, where 10 are tolerated |
| Faster offers | 0.50 | 22 | 0.128% | 1 of P3: 15 frames |

The oracle takes the direct path, so the checker does not excuse what a relay's delay loses, and should not. The price of
the server CPU that relays save is about 0.15% more missed bursts for each relayed listener on these links, and these
violations. `client.RelayConfig` opts a relay out. A listener that refuses relays once its own link has had an outage would
remove both, but on this workload it would also remove nearly all relaying; that is not built.
