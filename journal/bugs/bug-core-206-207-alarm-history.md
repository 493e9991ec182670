# core-206, core-207: old resolved alarms and tombstones never left their server

- **Found by** an independent tester (a model). A server that had been down listed no alarm that was resolved meanwhile. After a replacement of all servers, a returning handset made a resolved alarm sound again.
- **Cause.** A feed's backlog omits what was resolved over an hour ago, and neither a feed nor a drain carried tombstones.
- **Fix.** Servers converge on one *history*, the resolved alarms and tombstones. A keepalive and its receipt carry its digest, and a server with another digest pulls the buckets that differ. An expired record or tombstone from any source leaves a tombstone, and a drain hands tombstones over. Peers adopt each other's cutoff for the oldest tombstones, since their digests would otherwise differ forever.
- **Rejected.** The whole history in every backlog: up to 147,456 records for each new feed, of which a hub of 1,000 servers has hundreds. Copied records as ordinary changes: they would precede new alarms in the consoles' feeds.
- **Wrong guess.** The digest was first only in the receipt. A hub sends its subscribers no keepalive, so wiped hubs never asked them.
- **Tests.** `internal/alarm/distributor/history_test.go`. They fail without the digest and the handover.
- **Cost.** 18 bytes per keepalive once an alarm was resolved, and a map entry per alarm of the history. A server pulls at most once per second, and from one peer once per minute.
- **Left.** The digest covers an alarm's key and sequence, so two resolved copies that differ only in a note are not compared.
