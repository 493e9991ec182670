# Readiness ignores the handshakes of earlier handsets

Found by reading the code.

- **Cause.** The warm-up waited only for the ordinary handshake queue, which handsets of f440436 do not use. After a graceful restart they
  are also told of their lost sessions no faster than they are admitted, so even their own queue stays short.
- **Fix.** The warm-up uses `HasWaitingPeers`, which includes their queue and the hints that are not yet sent.
- **Test.** `TestHandsetsOfAVersionWithoutUrgencyCountAsWaiting`, which fails with `HasHandshakeBacklog`. Not shown with real processes.
- **Cost.** A restarted server is ready up to 3 s after the last of those handshakes.
