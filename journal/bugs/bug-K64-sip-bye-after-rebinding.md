# A caller got no BYE after a NAT rebinding

- **Found by:** The project's own journal (sip-gateway.md).
- **Symptom:** In the test, the BYE did not reach the new port.
- **Cause:** Requests went to the first INVITE's source.
- **Fix:** They go to the source of the latest INVITE, ACK or INFO. sipgo also kept an entry for each admitted source address
  until the gateway restarted. Only the end of its read loop frees those, so the gateway starts a new one on the same socket after
  1,024 addresses, when no request has been admitted for 2 s. Deleting the pool's entries would leave the loop's own map.
- **Test:** `TestByeFollowsCallerToNewPort`, `TestFormerSourceAddressesAreForgotten`.
- **Cost:** None known.
