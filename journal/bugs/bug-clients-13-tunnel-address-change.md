# An address change ended a hold through a tunnel

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** No contact for 5.2 s, and `lease_expired`, although the application called `NotifyNetworkChange`.
- **Cause:** The dead TCP connection stayed in use for 5 s, and the lease is 3 s.
- **Fix:** `NotifyNetworkChange`, or 1 s of silence with unanswered probes, opens a replacement. The old tunnel carries the
  datagrams until the replacement answers, so a needless notification loses none.
- **Test:** `TestNetworkChangeReplacesTunnelWithoutLoss`, `TestBrokenTunnelIsReplacedWithinTheLease`,
  `TestUnansweredDatagramReplacesNoWorkingTunnel`. The fake tunnel of these tests no longer counts the answer to a probe as
  one for the protocol.
- **Cost:** One TLS handshake per server for each notification, and one probe per 250 ms while a tunnel is silent.
