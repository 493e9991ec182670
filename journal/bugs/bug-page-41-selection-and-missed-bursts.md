# page-41: bursts that were missed offline were not listed after a change of the monitored groups

- **Found by:** an independent tester (a model), who tested the page.
- **Symptom:** No notice, or one for too few bursts, (a) on a console whose incident opened meanwhile, (b) in a tile that had been muted and
  unmuted, and (c) in a group that the user left offline. The search for the same mistake found (d), a group that was selected offline.
- **Cause:** Each group's last token was started or dropped at the wrong time: (a) never for a dispatcher, (b) only by a new floor report, and
  (c, d) without regard to the time between the change and the reconnection.
- **Fix:** A new monitored group starts at token 0 for every role; the servers list only the bursts of the membership. `MonitoredTokens`
  starts and ends a group with the floor's token once the gateway has confirmed the selection. After a slow join it lists the recordings since the selection.
- **Test:** `web/e2e/catch_up.test.ts`; all four cases failed before.
- **Cost:** In (c) the bursts between the change and the reconnection are listed too. (d) costs one listing per slow join, depends on the
  device's wall clock, and is lost by a reload before the reconnection.
- **Gap in (c), found by its test under load:** A gateway's first report of a floor is cached, so the last bursts were not listed. After a change of gateway
  the page also lists the group's recordings once (`monitored_tokens.test.ts`). A new read for each new watcher was rejected, because it would load the ranges in a mass reconnection.
