# Frames played after 423 ms on a fast asymmetric link

- **Found by** an independent tester (a model), on real processes.
- **Cause.** Up to a round trip of 100 ms, both directions counted as equally slow.
- **Fix.** See [the decision and its cost](../fast-link-asymmetry.md).
- **Test.** `TestFastAsymmetricLinksPlayNoLateFrame`.
