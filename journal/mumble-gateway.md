# Mumble gateway: an account is a handset, and a transmission is a burst

Session 3.

## Open

- No phone app ran. Mumla's handling of talkers that are added on demand, of two users with one name, and of UDP is known only from reading.
- Debian's app reconnects by itself only after 10 s (10.2 s measured), and the gateway cannot shorten that.
- An alarm, queued speech and the channel stay with one gateway. At another, `withdraw` finds no alarm.
- A frame counts as heard when it is written. Up to 1 s before a stall, and the frames in the socket at a disconnection, are reported wrongly.
  The end of a burst is confirmed to the controller although up to 10 s of it may wait in the session's queue.
- The warning about UDP goes to every recent login from the datagram's address, and does not work behind a TCP load balancer.
- The gateway admits every account, also beyond its capacity, and has no metrics.
- Behind a stalled disk, a login waits for `Loop.Connect`'s read timeouts. No test covers that.

## Problem

A locked phone plays nothing from a page, and no Android toolchain is available. Mumble apps run in the background, but know no floor.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| The account | The handset's own `Selection`, with the radio's proxies (`proxyset`). Incidents, profiles, broadcasts, orders, private calls and the fallback group then need no code here | The SIP gateway's account, which binds one call to one group |
| Passwords | 100 random bits from `ringtalk mumble password`, stored as SHA-256 | Chosen passwords with bcrypt: at an assumed 60 ms each, the 1,000 logins after another gateway's crash would take a core for a minute |
| The limit of failed logins | By address and user name | By address: one wrong password would lock out a carrier's NAT. By user: anyone could lock out a crew |
| Accounts | A directory, read every 2 s | A list in the configuration: each new account would disconnect all others |
| The user list | The last 16 talkers | All members: a join would cost a message to each, and a handset does not know them |
| Buffered speech, which arrives at 1.5 times its rate | Paced in the session. The next burst waits, and an emergency discards the queue | Forwarded as it comes: the app would mix two talkers. Time compression, as in the radio: it needs a decoder and an encoder for each listener |
| Two bursts of one talker within 0.5 s | A second user with the same name | One user: by its source, the app deletes a user's buffer after the last packet, with the start of the next burst in it |
| UDP | Bound, never answered, and a long datagram causes a warning | OCB2, which is broken. No key: the app then sends no voice at all, even inside TLS |

A wrong guess: an app whose UDP gets no answer uses TCP at once. Mumble switches only at the first ping after 20 s, so without Force TCP the first
speech vanished silently. The proof of concept had that setting.

Consecutive bursts of one talker lost the first word of one burst in Debian's app, in three of three runs, while the stand-in got every frame. It
was the burst that added a user. That message flushed a part of the first batch, and preceded the voice by too little for the app's interface thread.
Each stream now has its own batch, and `EventBurstStarted` adds the user. The two changes were not measured separately. All 30 first words of three further
runs were whole; at a few turns the app overlapped the two bursts by about 60 ms.

Mumble 1.3.4 once started without opening its PulseAudio output, which its log shows. The test restarts it then.

## Capacity

`BenchmarkCapacity` has 1,000 clients in groups of 20, each talking or listening 90% of the time: 1,425,000 frames. The delay is from the talker's
write to the listener's read, and includes the wait for the grant. These are single runs with the gateway on two cores of a shared host, whose load
was 60 to 120. Processors is `GOMAXPROCS`.

| Frames per write | Loops | Coalescing | Processors | Cores used | Lost | Later than 400 ms | p50, p99 (ms) |
|---|---|---|---|---|---|---|---|
| 1, and late ticks omitted | 2 | 4 ms | 2 | 1.30 | 486,222 | 930,420 | 6,210, 12,128 |
| 3 | 2 | none | 2 | 1.28 | 280,800 | 841,083 | 1,971, 7,993 |
| 3 | 2 | none | 6 | 1.73 | 0 | 21,049 | 218, 412 |
| 3 | 1 | 1 ms | 4 | 1.39 | 15,766 | 1,034,925 | 912, 2,313 |
| 3 | 2 | 2 ms | 6 | 1.54 | 0 | 4,871 | 207, 363 |
| The same, with a leading frame of silence | | | | 1.65; 1.52; 1.53 | 520; 46; 0 | 145,684; 32,237; 3,884 | 288, 512; 216, 443; 215, 360 |

The first two rows failed with a third of the CPU idle. Every handset writes its receipts about twice per burst, which is the likely cause: a blocked
system call keeps its processor. More processors alone removed the loss. In the fifth row's profile the loops have 46%, TLS writes 16%, the callbacks
16% and the receipts 8%; no function but the system call exceeds 2%.

With `-pause 5s`, which is 50% of the time, three runs at a load of 110 to 144 used 0.93 to 0.95 cores. They lost 0, 611 and 244 frames, and 136, 30,728 and
32,523 were late. The gateway was then half idle, so the host causes much of the lateness.

The final code, at 90% and a load of 30 to 56, used 1.46, 1.56 and 1.61 cores. It lost 8, 0 and 98 frames, and 23,674, 23,130 and 84,136 were late (p50 205 to
255 ms, p99 420 to 493 ms). All clients logged in within 2.3 s. The cause of the late frames is not isolated, and no run had a quiet host.

## Session 4: a late start after a crash

A tester reported that speech starts 350 ms late and plays faster for seconds after a server's crash. The cause is neither the gateway nor the time since the crash.
The test's app replied at the instant at which the page's burst ended, and the crash had been during that burst. A hold that loses a server has no
[confirmed end](confirmed-end.md), so the reply waited 470 ms for its grant, and the proxy then caught up with what it had buffered.

| Crash during the burst | Reply | First output, ms | Similarity |
|---|---|---|---|
| None | At once | 193 | 0.95 |
| The gateway's configured server | At once | 509 | 0.58 |
| The same | 600 ms later | 152, 129, 136 | 0.96, 0.94, 0.96 |
| The controller | 600 ms later | 158 | 0.95 |

No frame is lost, and the wait is the documented one, so nothing was changed.
