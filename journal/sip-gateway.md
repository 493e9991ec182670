# SIP gateway

Problem: let existing SIP equipment talk in groups without putting SIP parsing or transcoding near the frame path.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Process | Inside `ringtalk server`; or separate | Separate. One G.711 talker costs about 200 µs per frame to encode and a listener 30 µs to decode, against about 7 µs for a delivered frame. A call also survives the loss of any server |
| Identity | One gateway identity that speaks for its users; or a handset per account | A handset per account. Membership, priority, revocation and talker names work unchanged, and servers need no notion of impersonation. An account's calls share one handset |
| Opus library | pion/opus 0.2.0; or thesyncim/gopus 0.1.1 | pion/opus. Its SILK encoder takes 8 kHz directly, so no resampler is needed. On synthesized speech it gave 56 bytes per frame (at most 80) and a correlation of 0.996 after decoding. gopus has more features, but is a 117 MB module and was not measured |
| Idle downlink | No RTP; or silence | Silence. A jitter buffer that counts packets would otherwise hold the last word of a burst until the next burst |
| Dead caller | RTP timeout; or OPTIONS in the dialog | OPTIONS, since a listening console sends no RTP. The floor has its own 4 s media timeout |
| Release | At once; or after the queued audio | After it, with 60 ms for packets in transit. Floor Release uses another port and can overtake the last audio |

## Findings in the libraries

The gateway now uses only the parser of sipgo; see [SIP signaling](sip-signaling.md).

- sipgo 1.7.4 keeps a pool entry for every UDP source address until shutdown, and creates a transaction for every request, which
  retransmits its 401. A read filter now answers unauthenticated requests once and without state, at the cost of parsing admitted
  requests twice. The entries of addresses that did authenticate still last until the gateway restarts.
- Its wait for the ACK recreates the 32 s timer after each retransmission, so that timer never fires. The gateway relies on the
  termination of the INVITE transaction instead. Its dialog also accepts an ACK only with the latest CSeq, so an INFO that overtook the
  ACK would end the call; the gateway tracks CSeq itself.
- pion/sdp 3.0.20 rejects `m=application PORT udp MCPTT` because the protocol is in lower case. The offer is normalized first.
- Fuzzing the payloads seemed to stop after 449 inputs. With `-fuzzminimizetime 1x` it ran 102,000 in a minute without a failure; the
  time had gone into minimizing an input.

## Session 3: voice, incidents and encryption

| Question | Choice | Rejected, and why |
|---|---|---|
| The 0.3 s before the voice | RTP packets, which go through the ordinary uplink | Samples, as in the radio: Opus would be encoded again |
| A stuck carrier | The maximum burst ends it, and only silence permits the next | The radio's `talk_timeout`: one more setting |
| Following an incident | A setting of the account. It uses the fallback group's redirection, and one call claims each incident | The default: a console would stop hearing a dialed group after an upgrade. All calls: a handset has one press in each group |
| SRTP keys | In the SDP, which baresip offers in both of its SRTP modes. A new key of the caller gets a new one of the gateway | One key for the call: the peer after a transfer does not know the rollover counter |
| Requests in a TLS dialog | Only on the caller's connection | Dialing: it needs trust in the phones' certificates. Falling back to UDP: it exposes the dialog's secret tag |

Packets that were withheld during a hold used up sequence numbers. After 11 minutes SRTP could have misjudged their index, so they no longer do. That
is from reading RFC 3711, and no test holds a call that long.

A wrong guess: baresip's empty recording after a hold showed a fault in SRTP. It is empty with plain RTP too.

Open:

- No radio gateway was used. Speech that starts while the call plays audio is dropped without a notice, until 0.4 s after that audio.
- A call in an incident does not hear its dialed group, where it shows as `sound_off`.
- MCPTT floor messages have no SRTCP. A late offer with SRTP has only a unit test, and TLS through a proxy has none.
