# Detours around a failed link

## Open

- A detour has one intermediary. Two failed links in a row are not bridged.
- An intermediary dials nobody for a probe, so it needs a session with both ends. Among 90 simulated servers without ranges, 3 of 4 pairs had no such server and got no detour.
- `status` does not list detours. The log and `ringtalk_detours_total` do.
- A detour carries all traffic of its two ends, so the third site's links must have room for it. That load was not measured.
- The fault generator of `test/audit` has no handsets with partial reach yet.

## Problem

With one link between two sites down, the layers above the overlay each needed their own way around it. Floor requests and range
calls had one. Frames, registrations and presence queries had none, and that of floor statuses had a bug. No random scenario combined a cut link with
handsets that reach only some sites. The new kind `partial_reach` does, and 60 of its first 150 seeds failed.

## Options

| Option | Why not, or why |
|---|---|
| One more forwarding rule in each layer | Not built. A follower without its leader still learns of no grant, removal or incident, so each rule needs a second one for its state |
| Forward Raft's messages only | Not built. It leaves presence, recordings and fan-out servers |
| **Carry whole encrypted datagrams through a third server** | No layer above the transport changes. The clock bounds rest on causality, so they hold on any path |
| Search for a detour before the peer is declared down | Not built. It would save an election, but adds traffic exactly when servers are late |

A search starts when a peer is declared down, and took 70 ms in the simulator with 15 ms between sites. The older forwarding rules stay, for that time, for mixed versions and for
rings without an intermediary. Their tests call `CutLinksWithoutDetours`.

## Wrong guesses

With detours, 6 of 150 seeds still failed: a handset got no incident for over 5 s. A follower ignores its old leader for a moment after it has declared it down, and redirects
its handsets to servers that they cannot reach.

| Attempt | Failing seeds |
|---|---|
| The registrar waits 750 ms before it redirects | 15 of 600. Removed: the follower is without a leader for longer |
| The handset also repeats its request to its former registrar | 2 of 300, since it did so only if the candidate's session was established |
| The same in every case | 1 of 500, in which the handset saw no redirect and got no push |
| A registrar keeps a redirected handset until that deregisters | See the results |

One end also restarted a detour from the other's last datagrams, so a direct probe now makes the peer probe too.

## Results

On the first 150 seeds, 60 failed without detours. Before the last change of the table, 500 seeds had no violation of a checked promise, and the one late incident.
