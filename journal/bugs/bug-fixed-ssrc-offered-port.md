# A SIP phone with the SSRC of another account's earlier call got no audio

- **Found** by an independent tester (a model). [The port history](bug-gateways-2-port-history.md) had caused it.
- **Symptom:** with no unused pair in `media_ports`, a phone behind a NAT was answered, but none of its packets was accepted.
- **Cause:** the SSRC alone identified the earlier phone, and some phones have a fixed one.
- **Fix:** the history also has the ports that each phone offered. That SSRC is accepted from a source port that the new call has offered, and that the earlier phone neither offered nor sent from. The floor control socket applies the same rule; it used to accept any source with the SSRC of the latched audio.
- **Test:** `TestOnlyANewOfferedPortIdentifiesACallerWithTheSSRCOfAnEarlierCall`. **Cost:** a background write for each SDP.
- **Rejected,** because each lets the earlier phone take over a call:
  - A time limit. A console can stay silent in a dead call for any time.
  - Another IP address as evidence. A NAT that changes its address is a cause of unconfirmed calls, and moves both phones.
  - Sequence numbers and timestamps. Phones may restart them in each burst.
- **Limit:** if the NAT changes the caller's port, or both phones offer the same one, its packets equal those that the earlier phone could send. They stay refused, so that call has no audio. SRTP or more pairs avoid it. The earlier phone wins only if its NAT happens to map it to the port that the caller has offered.
