# SIP: what phones really send

**Problem.** Trials found no audio after an RTP source port changed, a hold that a re-INVITE without SDP never ended, 488 for
an offer with a T.38 stream, lost DTMF keys, and accounts that expired.

| Decision | Rejected option | Why |
|---|---|---|
| The source port follows the SSRC at once; another SSRC takes over after 0.5 s of silence | Accept every port of the caller's host | Another phone behind the same NAT could interleave its packets with a live stream |
| | Only after silence | Each NAT rebinding would cut 0.5 s of speech |
| Other IP addresses need a re-INVITE | Follow the SSRC anywhere | RTP is not authenticated, and some phones use a constant SSRC |
| Send to both ports if source and offer differ only in the port | Pick one | A phone that learned its public address by STUN and one with separate sockets look the same |
| Give the SDP library one stream at a time, with only `c=` and `a=` lines | Rewrite known tokens such as `udptl` | pion/sdp has closed lists of media types and protocols and a strict line order, so the next unknown token would fail again |
| An ACK without SDP keeps an existing session | End the call, as for an unusable answer | The previous addresses are still known, and a wrong BYE costs more than a stale session |
| A DTMF event is identified by SSRC, timestamp and code; a later packet without the end bit restarts an ended one | Add only the code | The same key twice with one timestamp would still be lost |
| The gateway renews idle accounts itself | Renew only during calls | A rarely used console would expire unnoticed |

The earlier test that a second port is ignored used the first port's SSRC, which is exactly what a NAT rebinding looks like. It
is replaced by a test with another SSRC and another host.
