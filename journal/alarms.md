# Alarms

Problem: an emergency was an entry in its group's floor. It needed a majority, the permission to talk and room in
the queue; a console found it by polling at most 32 groups; one acknowledgement cleared the whole list; and the sender
learnt nothing. P6 asks for the opposite of each.

## Identity of an alarm

| Option | Why not, or why |
|---|---|
| One counter per enrollment, and two maxima (the starting design) | A handset that loses its counter, or is restored from an old copy, reuses numbers that are acknowledged. Its alarm is then born acknowledged |
| The counter starts from the wall clock, or a server corrects it | A device whose clock was reset fails the first. A cut-off server does not know the maximum, accepts the alarm, and the merge swallows it |
| One record per press | Safe, but thirty presses are thirty rows to acknowledge, and the state has no bound per handset |
| **A random ID per alarm; repeated presses raise its sequence number** | Keeps the two maxima within an alarm, and needs no durable counter. An alarm restored from disk takes no further press, which covers the old copy |

The cost is that acknowledged records must expire. A server that returns after their retention shows an old alarm
again, which is the safe error.

## Distribution

The storm workloads raise 8 alarms per second, and each changes three times (raised, shown, acknowledged).

| Option | Cost at that rate | Verdict |
|---|---|---|
| Store in the handset's range | Needs a majority | Fails P6 |
| Flood over 6 neighbours, with receipts | Calculated: about 530 datagrams per second on every server, at any ring size | Not built. A tenth of a server's traffic at 300 servers |
| Only hubs keep alarms | Least traffic | Not built. The API, the metrics and the group status would each need a query to a hub, and its failover |
| **Two hubs per site; every other server gets batches** | Simulated at 300 servers: 25 more packets per second on the mean server (172 to 197, audit log included), about 750 more on a hub | Built. Every server answers from its own copy |

The first version had each hub forward at once what another hub had sent it, which is 26 of 36 messages per change
in three sites. They matter only if two hubs cannot reach each other, so they now wait up to 500 ms and share datagrams.

Digests were considered for catching up, and dropped: a new peer gets the open alarms and the last hour, and a peer
that sends an older open copy is answered with the acknowledgement.

On 9 server processes on a loaded host, 12 alarms per second cost 0.3 cores in all (0.52 to 0.82, one run each), with
the audit log and the fsyncs of every server.

## A side without hubs

Hubs were replaced two at a time, one timeout per pair, and an idle server noticed their loss only at its next keepalive. A side
with no hub took up to 5 s among 15 servers, and the search grows with the size of a site.

| Option | Verdict |
|---|---|
| More hubs, or faster keepalives | Raises the idle cost, and a side can still have none |
| Every server knows the servers with consoles, and sends to them | Not built. Needs a replicated list, and misses a console that moves after the partition |
| Probe all candidates at once when the hubs are lost | Not built. Every idle server of the site would dial all others, and each new peer gets a backlog |
| **A server with a recent change sends it to every server of a site that lost two hubs** | Built. No idle cost and no new message. Longest delay 0.59 s at 45 and 300 servers, 0.57 s at 1,000 |

The bypass lasts 30 s rather than until new hubs answer: the receiving server may not have subscribed to them yet. It costs the
sender one handshake per reachable server of that site, so dials are paced at 100 per 20 ms. With one of five sites of 1,000
servers isolated, the busiest server peaked at 8,529 packets per second without the bypass, 40,043 with it, and 25,308 once it
batched changes for 200 ms (one simulation each). Idle traffic stayed at 65 per second. The rest of the peak was not traced.

That leaves a console that reaches both sides but watches only one, as when a few servers are isolated and handsets still reach
them. A server cannot dial a console, so only the sender can cross. Its rotation over bootstrap addresses took 0.6 to 7.7 s among 15
servers. A status now names the hubs, and the sender reports to them: at most 0.4 s. Waiting only for `shown` was not enough, because a
console on the sender's side hides the others; the status therefore also says that the server has lost a hub.

## Smaller decisions

- `stored` means one server's disk. Waiting for a second server's receipt would protect only against the loss of both
  datagrams to the hubs, which have left before the fsync ends; a cut-off server must say `stored` anyway.
- The store is a second Pebble directory. The ranges' loader refuses unknown keys, and a backlog of Raft writes
  must not delay an alarm.
- Consoles pull a batch after one event. An event per alarm would overflow the client's 1,024 callbacks at
  the first backlog, and close the handset.
- The queue limit for emergencies is decided by the leader. The state machine keeps its old rule and is given a limit
  that it cannot reach, so replicas of both releases stay equal.
- A console that had lost all its servers first gave each guess 3 s. It now asks any server at every retry, and keeps
  the one that answers.
- An unanswered hub was also reported to the failure detector. No test failed without that, since five timeouts
  within a site take about 500 ms, so it was removed.
- Consoles first watched three servers. With 1,000 servers in 5 sites, the alarms of an isolated site then took up to
  9.98 s, the length of the partition. They now watch one server per site.
- A sender follows an acknowledged alarm for an hour, in case it becomes void. It first did so by repeating the
  report, which would raise the alarm again on servers that had removed it; it now sends a query.
- A limit of one change per 50 ms and alarm let a handset multiply its rate by 64. It became a token bucket per handset.

## Upgrade

Tried with the released binary and client on three servers, upgraded one at a time. An emergency that the old
release had listed became an alarm when an upgraded server took over its range, and an acknowledged one did not. Presses
of the old client under an old controller were raised by the one upgraded follower. The old command line could still list and
acknowledge them.

## An acknowledgement that no server stored

The test of 1,000 alarms timed out once on two cores: a sender never learned of an acknowledgement. A console dropped its action when a server
reported it, which precedes the sync, so a crash of those servers reopened the alarm everywhere except on that console. The console now sends its
acknowledgement again, once, to each server that reports the alarm without it. The simulator reproduces that fault. The timeout itself did not recur
in 96 runs without the fix, so this being its cause is an inference.

## Session 2: figures of earlier commits

These figures were in `docs/alarms.md`. They were not measured again.

Handset links have 30 to 45 ms of delay and 1% loss each way, and sites are 15 ms apart. Each site has one console.

```sh
ringtalk bench --workload workloads/alarms.json
ringtalk sim --stub-cryptography --workload workloads/alarms_1000_servers.json
go test ./internal/testing/scenario -v -run SideWithoutHubs -alarm-servers 1000
```

The table is as of commit `4a14782`, and the figure below it as of `743382f`.

| Run | Faults | Alarms lost | Press to console outside faults, p50 and p99 |
|---|---|---|---|
| 9 server processes on one loaded 32-core host, three runs | A site isolated for 10 s, a majority killed for 10 s, every server killed | 0 of 1,403 in each | 88 ms, 113 to 116 ms |
| 1,000 simulated servers in 5 sites | A site isolated for 10 s | 0 of 326 | 92 ms, 121 ms |

On a side of a partition without hubs, the longest time from a server to a console is 0.6 s with 45, 300 and 1,000 simulated servers.
An alarm that is raised while every server that its sender knows is down waits for their restart; the longest took 3.8 s. An idle server
that is no hub sends two keepalives per 15 s.

## Session 4: a server that was never dialed

In seed 10007609 (at b532a367) an alarm took 2.6 s. The bootstrap search stopped once it had as many dials as addresses, but two dials had one address, because the list had
grown as sessions fell silent. The only running server was never dialed. The search now skips an address that is being dialed, and the alarm takes 0.1 s.
