# seeds-20: a requester that stopped receiving kept the floor idle for 6 s

- **Found by** a random scenario.
- **Cause:** its overdue polls got new offers for a whole lease, and the last offer lasted another.
- **Change:** only the first overdue poll gets one. The floor is idle for 3.7 to 4.3 s over the phases of the polls, against 5.7 to 6.4 s.
- **Test:** `TestRequesterThatStopsReceivingAtItsTurnGetsNoFurtherOffers`.
- **Cost:** a grantee loses its turn after about 3 s without a downlink, instead of 5 s.
- **Failed attempt:** no offer for any overdue poll gave 3.7 to 4.1 s, which still exceeds 4 s. A handset whose best parent has failed
  reaches the controller only with overdue polls, and would lose its turn. The test of 4 s is still expected to fail.
