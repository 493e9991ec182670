# vclients-5: a cut-off site's fallback burst is denied after `hold_down`

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 75 s into a cut, `recording get` and `heard` on the majority's side say that the burst does not exist, although the cut-off server lists it.
- **Cause.** Not traced. The majority probably no longer counts that server among the group's stores, and a lookup by token has no `UnreachableSites`.
- **Open,** without an attempt or a test.
