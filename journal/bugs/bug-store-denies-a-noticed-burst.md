# A store denied a burst that it had on disk

- **Found by** the simulator (seed 5346 of a build in between): two servers answered "no recording" for a burst that had two copies.
- **Cause.** A notice leaves a burst in memory without a description. A drain's offer then marked it as archived, so a lookup skipped the disk, and also skipped the burst for its lack of a description.
- **Fix.** The lookup uses the archived description.
- **Test.** `TestStoreThatGotANoticeAndANewPartnerStillListsItsBurst`.
