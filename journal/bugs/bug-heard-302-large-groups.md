# An order's status stayed `unknown` in a group of over 1,000
- **Found by** the author of [heard-302](bug-heard-302-order-status-unknown.md), as its limit.
- **Cause:** only a read of all members' states made a lower bound exact, and large groups skipped it.
- **Fix:** a status lists few members, so it reads the states of just those that need them, at most 48, in a group of any size.
- **Test:** `TestOrderStatusOfALargeGroupAgreesWithHeardForAMemberThatStartedDuringTheOrder`.
- **Cost:** one small read per such member, never within 15 s of the order.
