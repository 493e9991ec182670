# With IPv4 literals, NAT64 and blocked UDP a handset never connected

- **Found by:** The project's own journal (reachability.md).
- **Symptom:** In the test, neither handset joined.
- **Cause:** Only UDP was tried at the NAT64 address. The tunnel dialed the IPv4 literal of its URL.
- **Fix:** A failed dial of an IPv4 literal is repeated at its NAT64 address. The rest of K63 has no fix: a handset whose
  servers were all replaced while it was offline has no address to ask but its configured names, and a cached page has only
  its origin.
- **Test:** `TestTunnelReachesIPv4LiteralThroughNAT64`.
- **Cost:** None known.
- **Attempt for the cached page:** Chromium refuses the service worker of another server with a `SecurityError`. The worker could fetch
  another server's files itself, but every server could then run scripts with the page's key, where it now gets a delegation of 30 minutes.
  That needs signed releases, and was not built. `web/e2e/known_issues.test.ts` shows the bug, and is expected to fail.
