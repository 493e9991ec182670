# One protocol version

This replaces the detection of old peers in [upgrade.md](upgrade.md). The previous release requires an equal handshake byte, and
knows no version field.

| Where | Outcome |
|---|---|
| A message after the handshake | Rejected: it can be lost, so a session would be usable before its version is known |
| After the initiation's padding, echoed in the response | Chosen. The old acceptor ignores those bytes. They are not authenticated, so the handshake number repeats the version |
| A new field in the membership record | Rejected: an old server discards it while it forwards the record, and the digests still agree |
| The low byte of the boot ID | Chosen. Old boot IDs are odd, and old servers forward and store the field |

A server that is down counts with its last version, because it can return and must then apply every log entry.
