# core-62: a restart during administration left a server unready

- **Found by** an independent tester (a model), in the core.
- **Symptom:** `/readyz` waited for the audit log until the next audited action.
- **Cause:** a transfer for the previous process arrived after later ones, and lowered the cursor. The sender had seen the higher one, so it sent nothing more.
- **Fix:** an archivist that still waits reports its cursor in `audit_arrival`, and the sender then queries it again.
- **Rejected:** a cursor that only rises. That of a source with a new disk and a slow clock must fall.
- **Test:** `TestRestartedArchivistBecomesReadyAfterADelayedTransfer` failed on the old code.
- **Cost:** two fields between servers.
