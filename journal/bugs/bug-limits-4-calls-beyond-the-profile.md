# limits-4, dispatch-11 (callers): no notice of the calls before the last 32
- **Found by** two independent testers (models): 40 crews called a dispatcher without coverage, which got 32 notices.
- **Cause:** the record kept 32 peers, and the handset looked for missed calls only in that list.
- **Fix:** the range keeps a displaced entry, outside the record, until it expires. Entries have unique ascending times. A handset whose full profile starts after the end of its previous one, or after the start of its run, fetches the gap from its registrar in pages of 32. It queries the bursts of ended calls without joining them.
- **Rejected:** a longer list in the record, which every call reads and sends; and pages with lowered profile revisions, which would let a lagging replica send an older profile.
- **Test:** `TestCalleeGetsANoticeOfEachCallOfMorePeersThanItsProfileHas`.
- **Cost:** one entry per member and unexpired pair, and a linear search of them per call. The profile and the record have their former size. A page still gets only its last 32 peers.
