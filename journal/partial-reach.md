# Two paths for a handset that reaches only some sites

## Problem

A route has one parent per site, and a handset's record one replica per site. A handset that reaches only its own site therefore had one path for audio
and one for its registration, although the site had other servers. An independent tester (a model) found five bugs with that cause (tcore-1, 2, 3, 4 and 7).
The search for another server began only after the last parent had fallen silent. That is too late in a silence, and never happens if the parent
is stopping or isolated but answers.

## Rule

A handset keeps two usable parents. If its route cannot supply them, a parent names *backups* (`subscription/backup.go`, `forwarder/backup.go`).
A backup is a standby until no better parent delivers. If no replica of its record answers, any server passes its registration to one (`registrar/proxy.go`).

## Options

| Option | Result |
|---|---|
| Extend the search among bootstrap addresses, as for a cut-off fan-out server | Not built. It dials blindly, cannot know when to stop, and fails if the list lacks a second server of the site |
| Put the second server into the route | Not built. The parents of a small group's route are replicas, and a large group's route would change with each report of silent parents |
| A backup that gets every batch | Not built. It doubles the downlink of exactly those handsets that have poor access |
| A backup in standby that the parent names | Chosen. It reuses the activation of standbys, and costs nothing until a parent has been silent for 3 s while another answers |
| A non-replica polls the record for the handset | Not built. Presence and call notices look for the binding at the replicas |
| A proxy, with the binding at a replica | Chosen |

## Wrong guesses

The new seeds from 10,000,000,000 showed these:

- The 3 s first counted from the moment at which only one parent was usable. A replica that returned to its server then left the handset with one path for 3 s (2 of 150 seeds). They now count per silent parent.
- A silent backup was dropped, and named again only at the next refresh, up to 12 s after its return (1 of 150). It now stays while nothing replaces it.
- A backup that restarted gracefully was named again only at the next refresh (1 of 700). A server now announces the return of another in its site.
- The proxy was first requested after three attempts at a replica. With the backoff of a link that looks silent, that took up to 10 s.

## Costs

Only for a handset with fewer than two usable parents: one session, one refresh per group every 12 s, and the start of each burst. The backup receives each batch from a replica.
A proxied registration is refreshed every 4 s, and dials one replica each time in order to return to it. A handset of protocol 4 gets neither.

## Other finds of the seeds

- A handset without groups whose bootstrap list had one server of its site knew no other after that server's crash (seed 10,000,000,322). A registrar now names an
  alternate to a handset that uses no other server. It is dialed only after three unanswered attempts.
- A handset that reached two replicas, and a talker at the third, lost 2.1 s when the forwarding one was isolated, because that one answered (seed 10,000,000,365).
  If a hint has shown that the burst comes from an unreachable replica, a silence now moves the bridge to the other replica.
