# K4: an acknowledged alarm opens again after a cut-off server loses its disk

- **Found by** the project's documents, and reproduced on real processes (`bug-retested-reports.md`).
- **Cause.** The acknowledgement was on one disk, and a Go console stopped sending it at the first confirmation. A page sends it to all its gateways.
- **Fix.** A Go console repeats it until a second server reports it, for up to 10 minutes.
- **Test.** `TestConsoleRepeatsAnAcknowledgementThatOnlyACutOffServerHas`.
- **Cost.** One datagram per 2 s and such acknowledgement.
- **No fix exists** if the client exits before it reaches a second server, as the CLI does. After the loss of the disk, every remaining node is in the state
  that it would have without the acknowledgement, and then the alarm must stay open. `TestAcknowledgementSurvivesTheLossOfACutOffServer` is expected to fail.
- **Rejected.** Confirming only with a second copy. A server cannot tell a partition from the failure of its peers, so a dispatcher could acknowledge nothing through the last server.
