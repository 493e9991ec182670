# retention-1: shortening a retention undid a raise that no store had written

- **Found by** an independent tester (a model) of the stores, as a lead. In the simulator, a burst's 90 days became 2.
- **Cause.** A full store kept one unwritten retention per group, and the next pass replaced it by the present one.
- **Fix.** It keeps each refused raise with its time. Reads and passes apply it to the records up to that time, until it is written.
- **Test.** `TestShorteningKeepsARaiseThatFullDisksRefused`.
- **Cost.** One entry in memory per group and refused raise.

## A store that restarts first, or misses both changes

- **Cause.** It read only the present retention.
- **Fix.** A group and the overlay's setting keep their former retentions, each with its end. A burst gets the longest one since its grant. A restore keeps a group's history.
- **Tests.** `retention_history_test.go`; its first scenario was expected to fail.
- **Cost.** Up to 16 entries per group; the overlay's are in each command of the directory. After 16 successive shortenings, some earlier bursts are kept longer than their retention.
- **Limit.** A group's history starts once every server has protocol version 3.
