# A caller got no BYE after a NAT rebinding

- **Found by:** The project's own journal (sip-gateway.md).
- **Symptom:** In the test, the BYE did not reach the new port.
- **Cause:** Requests went to the first INVITE's source.
- **Fix:** They go to the source of the latest INVITE, ACK or INFO. Still open: sipgo keeps a pool entry for each admitted
  source address until the gateway restarts.
- **Test:** `TestByeFollowsCallerToNewPort`.
- **Cost:** None known.
