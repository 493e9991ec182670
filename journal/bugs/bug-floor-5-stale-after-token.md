# `heard` stayed `unknown` for a burst shortly before a join

- **Found by:** an independent tester (a model).
- **How it showed:** A listener that joined through a server without a replica stayed `unknown` for a burst of its absence.
- **Cause:** The join kept the cached token of its first reply as its lower limit.
- **Fix:** Every later token and the first playable frame raise that limit. The stores also return a handset's first state after the burst, whose tokens count.
- **Test:** `TestAnswersAgreeWithThePlayoutUnderFaults`, whose seeds include six servers and home servers.
- **Cost:** A repeated state for each missed burst of a join that has played nothing.
