# Repairs that keep shared processors full

Problem: when many servers shared their cores, a short disturbance ended all service for good. `storm_small.json` ran on 11 of 20 cores for 47 s, and then played 3% of its frames until the end.
`storm_quarter.json` on 32 cores missed 94 to 96% of its bursts (7d72c679: 84 to 99%), with 12 datagrams per listener-frame and no press refused as `overloaded`. Those runs were invalid, since the generator shared the cores.

## The cycle

A late frame looks like a lost one. Each listener requested it with trains of probes, so the servers sent four to six times their frames, which made the next frames late.
The budget for repairs applied only from half of a server's capacity on. Each of 30 servers used a third of a core, and so saw ample room.

## Options

Nine servers and 900 handsets on three cores, which they half fill. Three busy loops take the cores for 1.5 s. One run each, beside other load; all are invalid by that stall.

| Option | After the stall | Missed, % |
|---|---|---|
| None | No frame plays again; 66,000 probes per second | 84 |
| A handset with a mean lateness of 8 ms treats it as a backlog | Half of the frames play | 81 |
| A server limits repairs once they outnumber its frames | Normal after 4 s, with relapses | 69 |
| Both | Normal after 1 s | 14 |
| Both, with a backlog defined as four late iterations in a row | Normal after 2 s | 22 |
| **That, and the server's limit only during contention** | Normal after 2 s; with another seed, relapses | 21, 65 |

- The mean lateness is also raised by one stall. A stalling server would then announce a backlog, and keep its listeners from their standbys.
- The ratio alone is no evidence: at 10% loss a server sends four repairs per frame, and they work (0.35% missed). So it may do that with spare processor time.

## Wrong guesses

- That the servers' own lateness would show the cycle. The scheduler prefers threads that mostly sleep, so the generator's busy loops were late by 400 ms, and the servers hardly at all.
- That the handoffs of a planned change cost the time. In a profile, most of the increase was repairs.
