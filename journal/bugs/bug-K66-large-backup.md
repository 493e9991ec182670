# K66: a range above 32 MiB could not be backed up

- **Found in** the project's own documents, as a limit. Three groups of 100,000 members in one range (37 MB) made `backup` fail on real servers.
- **Cause:** an import was one log entry.
- **Rejected:** a larger entry. Each retry after a change of the leader would append all of it again.
- **Fix:** a snapshot above 2 MiB enters the log in parts, which a module of the range holds. One small entry then replaces the state, so the import stays atomic.
  An export first waits 15 s for a majority, and then a minute for the snapshot.
- **Two further causes**, found with ranges of about 200 MB:
  - A response of 10,000 audit entries, with up to 1,000 members each, took longer than a request may. The client now asks for pages of about 2 MiB.
  - The import took effect after its request's minute had passed. A body's timeouts now grow by 2 µs for each byte above 32 MiB.
- **Measured** on three real servers over loopback, on a loaded host. The kernel had no netem, so links between sites are untested.

  | Range | `backup` | `restore` | Peak RSS of a server |
  |---|---|---|---|
  | 37 MB | 11 s | 41 s | 2.3 GB |
  | 198 MB | 71 s | 176 s, with the repair still in progress | 7.5 GB |

- **Tests:** `TestImportAboveTheCommandLimitSurvivesTheRestartOfItsLeader` replaces the expected failure, which compared a size with the limit of one entry.
  Also `TestUnfinishedImportChangesNothingAndExpires`, `TestImportThatLostAPartChangesNothing`, `TestClientReadsLargeAuditEntriesInResponsesOfBoundedSize`
  and `TestCallerWaitsLongerForTheResponseToALargeBody`.
- **Cost:** protocol version 3; one more request per export and per read of the audit log.
- **Limit:** 256 MiB per range. Loading a snapshot still pauses the range's servers.
