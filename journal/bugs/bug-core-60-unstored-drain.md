# core-60: a server that was drained with a full disk returned to service

- **Found by** an independent tester (a model), in the core.
- **Cause:** only the server's own disk kept its drain across a restart. Its next record superseded that of its peers.
- **Fix:** peers answer the announcements of such a process with its previous record. If that is newer than the stored one, the server resumes the drain.
- **Rejected:** a drain that waits for the write. A server with a failed disk could then never be drained.
- **Test:** `TestRestartResumesADrainThatTheDiskHasNotStored` failed on the old code.
- **Cost:** it needs protocol version 3 on every server. The server is active until its first peer answers.
