# inv-two-holders: a replacement granted in the group of a server that was only cut off

- **Found by** a code review (a model); an independent tester (a model) showed it on real processes.
- **Symptom.** Two handsets held `_fallback@north-1` at once.
- **Cause.** The group's name was the server's, and both processes had that name.
- **Fix.** The name of a replacement's group ends with the date of the revocation. A server founds it only after the committed revocation list has accepted its certificate (`spec/replacement.pml`).
- **Tests.** `TestReplacedServerHasAnotherFallbackGroup`.
- **Cost.** A server with an empty disk gets its fallback group only once range 0 has a majority.
- **The row's other cases** are in [fallback-without-its-range.md](../fallback-without-its-range.md).
