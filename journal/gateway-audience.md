# Which channel gets delayed Mumble speech

## Problem

A Mumble packet names neither a channel nor a time. After a dead zone, TCP delivers speech that was captured before the gateway's latest move of the app.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Keep an unterminated transmission open | It misses one that begins inside the dead zone, and some apps never terminate |
| Date a packet by its sequence number | Apps differ in whether that advances during silence |
| Provoke an answer after each move, with an empty `CryptSetup` | Not every client answers |
| Use the channel that TCP has acknowledged | The app's retransmission timer can expire seconds after the gateway's |
| Hold a transmission until it arrives in real time | Chosen. Its start is then its duration before now, which is compared with the acknowledgement of each move |

Speech that arrives whole at once has only a latest start. It goes to the earlier channel if even that precedes the move, if it arrives before the move's
acknowledgement, or if it continues an interrupted private transmission. Otherwise it is refused with a text, because either guess could make private speech public.

## Limits

- Within 100 ms of a move's delivery, either channel is possible.
- After a private transmission without a terminator, uncertain speech goes to that call.
- A link that drains a backlog barely faster than real time looks current.
- A TCP proxy acknowledges for the app, so more delayed speech is refused behind one.
