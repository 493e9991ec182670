# A name with several addresses could bind one server's address to another server

- **Found by:** A lead of an independent tester (a model), in the Go client. Shown with the selector's tests only, not with
  processes.
- **Symptom:** After a silence, the first address of the name that answered a probe became the server's path, and stayed so
  although another server had that address.
- **Cause:** Any server answers a probe, and any datagram from the path counted as an answer.
- **Fix:** The server's own address wins when it answers too. An alternative or URL at which the handshake meets another
  server is not used for 30 s.
- **Test:** `TestOwnAddressReplacesAlternativeThatAnsweredFirst`, `TestLocationsOfAnotherServerAreNotUsed`.
- **Cost:** None known.
