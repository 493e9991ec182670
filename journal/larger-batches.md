# Larger batches before refusals, and refusals of work that fits

## Problem

`target.json` lost a fifth of its presses in steady talk on hosts with three idle cores of eight. With one core per server, `pages.json` was refused from
0.7 times its load, at a fifth of the servers' CPU time. Nothing recorded which rule had refused, so the first change was the two log records in
[overload.md](../docs/overload.md#monitoring). They showed each cause below.

## Roofline

A frame has 385 ms. On links of 33 ms and 20 ms of jitter it travels for about 100, and one repair takes about 125, which leaves 160 ms: at most nine frames per batch, or four to five
with time for a second attempt. That is 0.2 to 0.25 datagrams per listener-frame. Admission can at best refuse from 80% of the scarcest processor.

## Rules that refused work that fits

| Rule | How it showed | Change |
|---|---|---|
| Steal time was the host's load | Refusals began at 64% busy, steal included. On the cluster, steal was 1.7 cores when idle, and 1.6 when the servers used 3.3 | Half of it counts as idle, and the rest in neither term |
| Steal time was a busy neighbor | A pinned server lost 30% of its capacity | The same |
| A single core had three margins: 0.8 for the host, 0.7 for neighbors, and the limit of 0.8 | Refusals from 45% busy, the generator included | The host's share has no further margin there |
| The standbys' reserve was added to the server's own loop | From reading | It is divided by the cores |
| One slow host refused its groups | Nearly all of 22 refusals in 30 s came from one host, at a median load of 0.45 | Its limit is 0.95 while most of the group's servers are below 0.6 |
| The repairs after a stall were load | In `busy_stalls` the other traffic rose from 1,500 to 5,000 datagrams per second for two seconds, and counted for three | The lower quartile replaces the median after a stall |
| An incident's burst counted as load, as a surge and as its own headroom | 10 of the first 12 records at 1.1 times `pages.json` | It counts once |
| The handshakes after a crash lowered the capacity | A load of 0.9, two seconds after the crash | They do so only from a utilization of 0.95 |
| A delay on busy hosts was a full link | In the surge at full size, 47 servers set a limit near 90,000 packets per second at a utilization of 0.63, with about 1% of drops. They refused 45 presses per second for the remaining 27 s | From a utilization of 0.5, a new limit needs loss. That delay was the symptom is an inference |
| 25 datagrams per second for each page, and each listener of a large group | Batches of four need about 16 | 18, unless relays shorten the batches |

With the first, third and fourth change, three eighths of `target.json` on nine hosts refused 22 presses in its first 30 s, against 772. That run also had placed pages, sparse heartbeats and less steal time
(1.0 against 2.4 cores), so it does not measure them by themselves.

## Batches

| Change, by itself | Gain | Cost |
|---|---|---|
| Four frames for a large group on mobile links (simulated, 2% loss, two seeds) | 0.487 to 0.445 datagrams sent per listener-frame | Playout 10 ms later. No miss in 16,000 pairs either way |
| Four frames for pages, up to a link delay of 50 ms | 0.33 to 0.25 datagrams of frames (calculated) | In a model of two links at 1% loss, 40,000 bursts lost a frame 1, 4 and 19 times with three, four and five frames, and two frames 1, 3 and 4 times |
| Five frames from half of the capacity (simulated, 3% loss, five seeds) | 0.675 to 0.62 datagrams in all, and no refusal | 3.2% of the admitted pairs missed instead of 2.1%, and 60 violations of P3 instead of 39 |
| **Five frames within 0.1 of a refusal** | | Chosen because of that cost. The grant says so, since only the controller knows all servers of a burst |

`busy_stalls`, simulated, seeds 7211, 7212, 7221, 7222 and 7231:

| Variant | Missed, % | Of the admitted | Refusals |
|---|---|---|---|
| Before | 13.2 | 7.1 | 215 |
| Only the lower quartile | 9.1 | 7.1 | 73 |
| Only five frames from half of the capacity | 7.8 | 6.9 | 29 |
| Both | 6.6 | 6.6 | 0 |
| The chosen rules, with the rarer refreshes of that day | 7.1 | | At most 25 |

The remaining misses are stalls longer than a failover. The other link models and `conversation.json` did not change beyond their variation between seeds.
The reported regression of `busy_stalls` against 7d72c679 was not traced: single seeds move by several points with any change of timing.

## `pages.json` on one core per server

Handsets, groups, presses and the incident were scaled together, for 35 s, on 32 EPYC cores. The candidates also have that day's other speed work. Each row is one run.

| Code | Scale, seed | vCPU wait, s | Refusals | Violations | Admitted pairs missed |
|---|---|---|---|---|---|
| 7d72c679 | 0.6, 0.7, 0.8; 5 | 0.2, 0.3, 0.6 | 0, 3, 27 | 0 | 1, 9, 14 |
| Before the rules for an incident's start and for handshakes | 0.65, 0.8, 1.1; 5 | 0.4, 0.6, 1.5 | 0, 6, 20 | 0, 0, 12 of P4 | 20, 26, 108 |
| With them | 1.05; 6 | 45 | **0** | **1 of P4**, 200.2 ms | 49 |
| The same; invalid | 1.05; 5, 7 | 164, 30 | 0, 3 | 2,801; 2 | 8,782; 3,835 |
| The same, with three frames for pages | 1.05; 7 | 4 | 0 | 2 of P4 | 30 |
| The same; invalid | 1.05; 5, 6 | 193, 149 | 37, 1 | 14,076; 1,246 | Over 8,000 |

The release begins to refuse at about 0.7. At 1.5 times that, the valid runs refuse nothing, but single listeners have gaps just above 200 ms during the drain, with either batch size.
At equal loads the candidate missed more admitted pairs than the release. That was not attributed to the batches or to the placement of pages.

Without the last rules, `target.json` on 24 hosts refused no press in steady talk, at 1.4 million listener-frames per second. That run was invalid through one generator host.

## Wrong guesses and failed attempts

- **`nominalSocketRate`** was suspected. It binds only below 4,000 datagrams per second and core.
- **The lower quartile after any late timer** delayed the recovery from saturation, whose timers are late too: 2 of 10 seeds got `no_quorum`. Only a stall below a utilization of 0.8 counts now.
- **Larger batches without the ramp.** An incident's start then had 12 gaps above 200 ms during a drain, at least two of them before its second frame. The ramp is the suspected cause.
- **A smaller reserve for all groups** gave slow links three frames instead of two, for no gain on the target's links.

| Not built | Why |
|---|---|
| Five frames in the bulk of every long burst | About 0.05 datagrams less (calculated), for 20 ms less slack on stalling hosts |
| A shorter ramp | The whole ramp costs 0.02 datagrams sent, and gains 40 ms of press to ear |
| A slow fan-out server lowers its weight for a normal press | Every onset of a surge would move listeners |

## What stands in the way

- The capacity is the datagram rate over the utilization, so fixed costs and neighbors make a burst look dearer on a lightly loaded server.
- A server above half of its capacity reduces its repairs. At 3% loss that alone misses 2% of the pairs.
