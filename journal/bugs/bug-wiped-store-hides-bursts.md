# A wiped store whose partner was down hid bursts without a warning

- **Found by** an independent tester (a model) of the stores, as a lead from the code; reproduced in the simulator.
- **Cause.** One silent server was taken to hide nothing, although the other copy's store had restarted empty.
- **Fix.** Such a store names the peers that have not restored it. If one of them is silent, both count as unreachable, in searches, fetches and `heard`.
- **Test.** `TestWipedStoreWhosePartnerIsDownDeniesNoBurst`.
- **Limit.** It covered neither an old disk nor a second restart; see [fix-71](bug-fix-71-forgotten-lost-copies.md).
