# core-73: after a NAT changed its address, a handset joined an incident up to 18 s late

- **Found by** an independent tester (a model), in the core.
- **Cause.** A subscription that noticed the new address refreshed only its own parents. The registrar kept the old one until the next registration.
- **Fix.** The handset compares the addresses that its servers report, and treats a change like `NotifyNetworkChange`.
- **Test.** `TestIncidentReachesItsMembersAfterAnUnannouncedAddressChange`, which failed before.
- **Cost.** One address per server in memory, and one refresh of every subscription per change.
- **Limit.** A handset that has joined no group notices nothing before its next registration.
- **Result.** In the tester's script the slowest of 80 joins took 4.4 s. With seed 1, `delay_spikes`, `busy_stalls` and the LTE trace have the same violations as before.
