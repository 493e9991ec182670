# clients-80: reopening an incident's name hid the first bursts of the previous one

- **Found by** an independent tester (a model), in the clients.
- **Cause.** The tokens before a join are queried only within the handset's latest membership, which became the new incident.
- **Fix.** That restriction ends for a burst once a server has listed it, or the handset has played a frame of it.
- **Test.** `TestBurstOfThePresentMembershipIsQueriedAlsoDuringLaterOnes`, which failed before.
- **Cost.** None. A burst of which the handset knew nothing before the name was reopened was left to [fix-114](bug-fix-114-unseen-memberships.md).
