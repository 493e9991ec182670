# fix-104: an abandoned change applied if TCP delayed only its body

- **Found by** an independent tester (a model) of the servers' fixes.
- **Symptom.** A cancelled drain began again. In a half-upgraded cluster, a demotion and removals were undone too.
- **Cause.** The fix of [operator-62](bug-operator-62-request-delayed-by-tcp.md) measured the delay only up to the header.
- **Fix.** It measures up to the end of the body.
- **Test.** The second case of `TestChangeOnAnIdleConnectionNeedsAnOpenSocket` failed before.
- **Cost.** A round trip for a body that takes over 1 s.
