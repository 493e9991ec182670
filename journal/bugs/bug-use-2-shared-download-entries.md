# use-2: `audit --actor` omitted a handset's downloads

- **Found by** an independent tester (a model), in plain use.
- **Cause.** Five or more handsets that fetch a burst together share an entry without an actor, and the filter compared only that field.
- **Fix.** The filter also reads the names in the detail of such an entry, so it finds those of earlier releases too.
- **Test.** `TestActorFilterSelectsASharedEntry` failed before. The tester's script passes.
- **Cost.** None. A server of an earlier release still omits those entries from its answer.
