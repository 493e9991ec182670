# Searches and exports omitted bursts without saying so

- **Found by** an independent tester (a model) (operator-209, screen-12, and a dispatcher's calls).
- **Symptom.** Bursts in progress, bursts that full stores had refused, a voice message captured in the period, and the calls of others were absent with status 0.
- **Cause.** A search read only the disks, by the time of arrival, and its page had no field for an omission.
- **Fix.** Each store adds the matching bursts in its memory. An export fetches those that have ended; it waits for the others in a past period, and otherwise leaves them to the next export. Voice messages have an index of their own, which a search scans beyond its period. A dispatcher's page has `omits_calls`, whether or not there are any.
- **Tests.** `TestExportNamesABurstInProgressAndTheCallsThatItOmits`, `TestExportOfAPastPeriodWaitsForItsBurst`, `TestZIPNamesEveryOmission`, `TestSearchFindsAVoiceMessageByItsCapture`.
- **Cost.** A search scans the bursts in memory. Four more keys per voice message; those stored before the upgrade lack them.
