# Audit of the promises on real processes

## Session 4

Issue 44.1, by a model that wrote none of the product. The driver and its rules share no code with the project's checker or with `test/audit`,
and are not in this repository. Six or seven servers in three sites, the handsets, the gateways and Chromium each ran in a network namespace behind
one router. Sites were 10 ms apart each way. Half of the crews in `calls`, and all pages, lost 1% of their UDP packets; their links had no delay.

Each frame of a Go handset, SIP caller or Mumble stand-in carries its utterance, index and capture time. Pages are observed at the audio
worklet and in the DOM. After each run, every rule also runs on a doctored copy of that record, and must report more violations.
Probes record late timers on each core, slow fsync calls, and threads that wait for a core.

| Scenario | Clients | Faults |
|---|---|---|
| `calls` | 42 Go handsets | Crash, pause, dead zone, isolated server, erased disk, cut site, join, drain, restart, handset crash, old disk, lost majority, crash of all during uploads, power loss, lost site |
| `gateways` | Three SIP callers over TLS and SRTP (keys, voice keying, incident following), three Mumble stand-ins, ten Go handsets | Most of those, and a crash of both gateways with queued speech |
| `pages` | Three handsets, one with the headset button, and a console; seven Go handsets | Most of those, and reloads, also during a press |
| `overload` | 365 Go handsets, on links of 2,500 packets/s | A surge of three times the capacity; a server that is stopped 70% of the time |
| `weak_server` | The same with a broadcast group, and one limited link | A surge |

At aef17a1b, all five scenarios together took 629 s on five cores, with 44 faults, 4,216 presses of Go handsets, 1.96 million played frames
and 3,122 recordings. No rule was violated, and each detected its doctored record. A second run, at 4748f21e with another seed, had the same result.
Their links are too fast for capacity-3.

### Open

- capacity-2 and capacity-3, below.
- `heard` stays `unknown` for a burst whose end the listener never saw, if the listener crashes up to 30 s later. That is not wrong, but
  investigation.md says only "while it played the burst".
- A SIP key caller's pre-emption logs "speech is neither sent nor stored" for one frame. A Mumble user's alarm during speech reports
  "not sent" again after "stored", for its second press.
- Not audited here: the radio, relays, MCPTT, Firefox, real Mumble apps, real media keys (the test calls the page's Media Session handlers),
  a page's own notices of missed bursts and receipts, leadership during overload, revocation, backup, restore, upgrade, retention, and any
  large population. `test/audit`, `test/upgrade` and the browser tests cover some of them.

### Promises

"Kept" means no violation in any run since the finds below were fixed.

| ID | Promise | Source | How checked | Result |
|---|---|---|---|---|
| P1a | One holder per group | Brief | The last accepted frame of each hold precedes the next grant; for pages, the captured audio | Kept |
| P1b | Tokens increase | Brief | Grants in time order, through old disks and power loss | Kept |
| P1c | No superseded frame | Brief | Each Go listener's last frame precedes the next grant. Pages: no duplicates only | Kept |
| P2a | An acknowledged request has one outcome, and a crash is no reason | Brief | The events of each press | Kept |
| P2b | Queue order | Brief | No later press of at most the same priority overtakes | Kept |
| P3a | In order, once, within 400 ms | Brief | Each played frame against its true capture time | Kept |
| P3b | A failure costs at most 1 s | Brief | Lost frames per listener and fault, also from and to pages and gateways | Kept, but see the stalls below |
| P3c | A failure ends no call | Brief | The reason of each hold's end; no BYE or disconnection | A2, fixed |
| P4 | No gap above 200 ms in a planned change, or without a fault | Brief | Lost frames and playout gaps | capacity-3 |
| P5 | `no_quorum` within 2 s, no grant without a majority, no refusal without a cause | Brief | Each press against the faults | A3, fixed |
| P6 | An alarm is kept, shown within 1 s, and stays; its sender knows its state | design.md | Each alarm on two consoles, and on every server at the end | Kept |
| P7a | A stored burst survives, also the loss of a site | design.md | Every recording's frames equal those sent and played | Kept |
| P7b | A listener learns what it missed, and can fetch it | design.md | Each recording against each Go member's frames and notices | Kept |
| P7c | `heard` does not contradict playout; no false warning of losses | guarantees.md | Every member's answer for every recording | A6, fixed |
| P8 | Overload costs only new presses, and emergencies last | design.md | Refusals by priority, with P2, P3 and P6 | capacity-3 |
| P9a | Normal within 30 s | design.md | No refusal or gap from then on. In two runs, the last refusal came within 5 s | Kept |
| P9b | No refusal for single servers | design.md | One limited link; one stopped server | capacity-2 |
| D1 | A profile applies within 2 s | dispatch.md | A locked home group changes every 7 s; 25 s are allowed after a crash | Kept |
| D2 | A broadcast outranks the selected group | dispatch.md | Frames of each member | Kept, but one listener of `weak_server` lost 11 frames once |
| D3 | An order's counts are right within 2 s; answers are durable | dispatch.md | Against playout and acknowledgements, then and at the end | Kept |
| D4 | The first reply is the read-back | dispatch.md | Its token and talker | Kept |
| D5 | A private call starts within 2 s | dispatch.md | Go, page and Mumble callees | A3, fixed |
| D6 | Nobody else hears or finds it | dispatch.md | All played frames; a join, a fetch, three API paths and 13 commands of outsiders | Kept |
| D7 | Voice messages arrive once, in order, never live | dispatch.md | Through reloads, and crashes of handsets and all servers during the upload | A1, fixed |
| L1 | Acknowledgements, notes and resolutions persist, and cover no other alarm | alarms.md | The final state on every server | Kept |
| F1 | A cut site enters its fallback group, talks there, and returns | fallback.md | Within 6 s; no other site enters | Kept |
| F2 | A replaced disk needs no operator | operations.md | `fallback list`, `/readyz`, a drain | A1: fallback-4 |
| M1 | A removed member is silent within 5 s | media.md | Removals every 20 s | Kept |
| G1 | SIP and Mumble speech is recorded once and in order, and their users hear their group or incident | sip.md, mumble.md | Each utterance, with the documented exceptions | A2, fixed |

### Finds

| ID | Symptom | Cause | State |
|---|---|---|---|
| A1 | After one erased disk in a site of two servers, its fallback group had no majority, a drain never ended, and voice messages for the group never arrived | Two voters, one of them lost | fallback-4. The fix of 725ccceb was [unsafe and removed](fallback-groups.md); the dead group is no longer offered |
| A2 | A voice-keyed SIP call stayed in that group for 31 s after the cut, and was then ended with 958 queued frames | It returned only when idle | Fixed in 43b1f0f5 |
| A3 | A repeated private call started, and its first press got `no_such_group`: five times in four runs | The callee joined the closed call before it was stored again | Fixed in 7da4b1e7 |
| A4 | With one limited link among six, 4 of 1,029 presses got `overloaded`. A second run without any stall had none | In the simulator, stalls of the other replicas make the talker offer only the full one. The real run's cause is inferred from that | capacity-2 |
| A5 | On links of 1,500 packets/s, surges of 8 to 12 times the capacity cost audio in all four runs (36% of one second's frames in the first), and once seven `no_quorum`. At 4 times nothing was lost | In the three runs that recorded it, a server's capacity was 1,643 to 1,857 instead of 1,125. The simulator also fails without that, in 3 of 30 seeds | capacity-3 |
| A6 | A page played 119 of 123 frames, its gateways crashed, and it was reloaded. `heard` said `offline`, or `unknown` | The page kept the counts of whole bursts only | Fixed in 067d77a9 |

### Stalls and wrong guesses

Late timers showed almost no stall, although a console once played only 110 of 167 frames during a crash while the auditor compiled on the same five
cores. A sleeping probe gets a core at once, and a busy thread does not. The probe of run-queue time was added then, so that loss is unexplained.
The same probe labelled one run of A5 a stall; a repetition on idle cores failed too, without one.

The first rules were wrong about documented behavior: an emergency precedes a Mumble user's earlier speech, a private call outranks the home
group, a removed member still hears its fallback group, `heard` is `unknown` while a site is down, and a talker that crashes with all servers
loses up to 1.5 s. The first run of the headset button pressed nothing and passed, so each page and caller must now have recordings.

### Repetitions after the last fixes

The lead ran the unchanged driver on eight cores. Each run reports fallback-4 in the three scenarios that erase a disk.

| Commit, seed | Further violations |
|---|---|
| 4925c956, 41 | None |
| 1661221f, 42 | Four of `gateway.speech_is_recorded`, which the earlier seeds had not reached |
| 706f3235, 42, after the last change of the product | None. In `weak_server`, the rule `alarm.resolution` missed its doctored record, so it proves nothing there |

Two of the four are documented: a dispatcher revoked a SIP caller with keys, and an emergency pre-empted a Mumble user, who got a text at once. Both kept talking; the rule has no excuse for that.
The other two were a bug. Speech that continued in a further burst, after a pre-emption or an expired lease, lost the frames in the jitter buffer: one there, and four in a unit test.
The notifier now tells the proxy that it continues, and those frames begin the next burst (706f3235). The auditor had seen the log's warning, and we took it for noise.
