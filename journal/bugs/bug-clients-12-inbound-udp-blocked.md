# The tunnel took up to 20 s if only inbound UDP was blocked

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** 10 of 12 handsets were without contact for 6 to 20 s.
- **Cause:** Until a tunnel had answered, each datagram went both ways. The server dropped the tunnel's copy as a replay and
  answered by UDP.
- **Fix:** Each tunnel starts with a probe, which has no UDP copy, and is probed again while it is silent.
- **Test:** `TestTunnelStartsIfOnlyInboundUDPIsBlocked`.
- **Cost:** None known.
