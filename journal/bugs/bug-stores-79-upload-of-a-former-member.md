# stores-79: after a restore and its talker's removal, an unsent burst was discarded

- **Found by** an independent tester (a model) of the stores.
- **Symptom.** The upload got `upload_refused`, and 0 of 100 frames were stored.
- **Cause.** The backup preceded the group's ticket key, and an upload without a valid ticket required a present membership.
- **Fix.** A former membership suffices. The stored definition must still name the handset as its talker.
- **Test.** `TestRemovedTalkerWithoutATicketUploadsLate`.
- **Cost.** A former member's upload can cause a query of the stores.
