# access-14: an import during a very large incident ended unrelated calls

- **Found by** an independent tester (a model), in access control.
- **Cause:** one log entry carried all pending lapses. Each searched the incident's 6,000 sources, and each notified the group's observers.
- **Fix:** a delivery has about 250 entries, the sources are indexed, and consecutive changes of one group notify once.
- **Test:** `TestDeliveryIsBoundedAndKeepsAVersionTogether` covers the bound, and was written after the fix. The tester's script, which had
  shown the bug in two of three runs, passed on four cores.
