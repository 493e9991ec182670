# inv-old-disk-wait: two rebooted voters wait for a server that has lost its replica (open)

- **Found by** a developer (a model). A and B reboot with intact disks, and C returns with an empty disk or a copy from before its current replica. All run, but the range waits for `recover`. `status` names the wait and the server.
- **Considered, on paper.** Counting C's absence as a report with an empty log ends the wait. Now let A and C commit a grant that B has not received, let A return on a copy from before that entry, and erase C. Without durable markers, every disk and message equals those of the first case. The rule would then elect A or B, lose the entry and repeat its token. Today that double fault only waits.
- **Considered.** An automatic forced recovery, whose new generation repeats no token. It would still drop confirmed changes without an operator, also when C's volume is only unmounted.
- **Decision.** Voting is unchanged.
- **Second reading,** by an independent tester (a model), on paper. The argument holds if C is empty. It does not cover a C that shows an earlier replica of the range: the indistinguishable case then has two old disks, which the assumptions exclude. That wait may be avoidable.
- **Test.** `TestTwoRebootedVotersRecoverBesideAServerThatHasLostItsReplica` is expected to fail.
