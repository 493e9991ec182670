# retention-1: shortening a retention undid a raise that no store had written

- **Found by** an independent tester (a model) of the stores, as a lead. In the simulator, a burst's 90 days became 2.
- **Cause.** A full store kept one unwritten retention per group, and the next pass replaced it by the present one.
- **Fix.** It keeps each refused raise with its time. Reads and passes apply it to the records up to that time, until it is written.
- **Test.** `TestShorteningKeepsARaiseThatFullDisksRefused`.
- **Cost.** One entry in memory per group and refused raise.
- **Still open.** A store that restarts first, or is down during both changes, reads only the present retention. The directory would need the history of each
  retention, which changes the replicated state; that was not tried. `TestShorteningKeepsARaiseThatNoStoreWroteBeforeItsRestart` is expected to fail.
