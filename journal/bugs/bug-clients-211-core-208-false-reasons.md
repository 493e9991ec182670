# `heard` gave a false reason for a burst that was not played

- **Found by:** independent testers (models).
- **How it showed:** a connected listener was `offline` when the talker had no coverage. A callee without coverage was `other_group` from a pair's second call on.
- **Cause:** every burst without a first frame counted as `offline`. An inactive call is left like a group, although no user chooses that.
- **Fix:** a listing says if no replica accepted a frame in time, and a listener whose refreshes were answered throughout then reports `frames_lost`. An unjoined call is `offline`.
- **Test:** `TestListenerWasNotOfflineForABurstThatWasOnlyUploaded`, `TestCalleeWithoutCoverageWasOfflineForASecondCall`.
- **Cost:** a listener whose dead zone of under 15 s coincides with such a burst is `frames_lost` too.
- **Failed attempt:** the first version read `live_until_ms`, which servers remove for handsets, so every short dead zone became `frames_lost`.
