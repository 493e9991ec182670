# Revocation, enrollment and API authentication

## Where the revocation list lives

Every handshake needs the answer at once, on any server.

| Option | Verdict |
|---|---|
| Read the handset's record in each handshake | Adds a quorum read to reconnection, makes a call depend on an unrelated range, and closes no open session |
| Every server polls one range every 2 s | 500 quorum reads/s on one leader at 1,000 servers, with nothing to report |
| Short-lived certificates | A 5 s lifetime would put the CA on the path of every call |
| The replicas of range 0 push differences; all servers compare revisions with a random peer | Chosen; the only one built |

All three replicas push, so the leader's crash just after the commit costs nothing: in simulation
(9 servers, 15 ms between sites, 4 seeds) every server refuses the handset 30 ms after the commit,
and 70 ms with that crash. A server that restarts while all of range 0 is down gets the list from a
peer in 10 to 430 ms. Until then it accepts the revoked certificate; refusing every handset instead
would make all calls depend on that exchange.

The audit showed that this was worse than stated. After a restart of all servers the list was empty everywhere until
range 0 had a leader, also on its replicas, which had not written the commit index. A revoked operator could use the
API meanwhile. Each server now stores its copy in a file. A stored copy can lack a later enrollment, so for 5 s, or until a
newer list arrives, its refusals are not of the kind that makes a handset end its calls.

## Renewal against revocation

"Revoke the certificates issued before now" has a race: the holder renews at a server that has not
yet heard, or whose clock is ahead, and gets a later date. So a renewal is a write to the handset's
record, ordered with the revocation by the log, and the record keeps the latest issue date. A
revocation rejects all dates, and the next enrollment is dated after every earlier certificate.

Role changes use the same list, because a demoted dispatcher would otherwise keep its role until
its certificate expired. First enrollments add no entry, so a roster import does not grow the list.

## API authentication

API keys stored in the ranges cannot be checked when a majority is lost, which is when `status` and
`recover` are needed. Mutual TLS ends at a proxy and needs a second certificate per user. A bearer
token signed with the key in the handset certificate needs neither, and is revoked with the
handset. It cost 32 bytes per certificate, since the X25519 handshake key cannot sign.
