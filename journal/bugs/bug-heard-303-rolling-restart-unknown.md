# heard-303: a rolling restart made answers `unknown`

- **Found by** an independent tester (a model), on real processes. 7d72c679 does not have it.
- **Symptom:** after graceful restarts of one server at a time during a burst, a closed handset was `unknown` until its next run, and a connected one that had not joined until its hourly report.
- **Cause:** any two stores with an outage during the burst counted, also one after the other. An outage also began at the last heartbeat, up to 5 s before a planned stop.
- **Fix:** only simultaneous outages count, and a server writes a heartbeat when it begins to stop.
- **Test:** `TestClosedHandsetWasOfflineForABurstDuringARollingRestart`.
- **Cost:** one small write per graceful stop.
