# heard-302: an order's status stayed `unknown` for a member that had reported

- **Found by** an independent tester (a model), in random runs on real processes.
- **Symptom:** for a member that started shortly before or during an order and played a part, `heard` had the count and the reason, but the talker's status said `unknown` permanently.
- **Cause:** such a count is a lower bound, which only the handset's states make exact. The status read no states.
- **Fix:** it reads them if a count is a lower bound, the reports are due, and the group has at most 1,000 members. A larger group keeps `unknown`; its totals were always right.
- **Test:** `TestOrderStatusAgreesWithHeardForAMemberThatStartedDuringTheOrder`.
- **Cost:** a second read in that case, never within 15 s of the order.
