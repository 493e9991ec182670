# A server often did not notice a new limit of its link

- **Found by** `TestListenersLeaveALimitedLinkAndStayAway`, whose seed 1 failed after a change of timing. With `-seed`, 7 of 15 seeds had failed before that change (f218fac5), and 8 after it.
- **Cause.** A limit needs three congested samples in a row. A loss counts only if five datagrams from servers are missing too, and a fan-out server gets too few of those for that to hold in every sample.
  One sample with 7% or 17% of all datagrams missing restarted the count, and the listeners' failover then removed the symptom.
- **Fix, partial.** The sample after one with both losses needs only the total loss. Of 21 seeds, 7 still fail that test or `TestCapacityReturnsWithinFiveSecondsOfACongestion`: 6, 8, 9, 14, 17, 20 and 21. Their cause was not traced.
- **Not used.** Continuing after any congested sample left 5 of 21, but lets one delay on a lossy radio network start a false limit.
