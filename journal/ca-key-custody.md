# The CA key and lost servers

## Problem

Every server had the CA key on disk. A disk that was lost or given away could create operators and servers, and nothing but a
key rotation helped. A removed server rejoined when it was started.

Constraints: any server should enroll, an operator enrolls with a code like anyone else, released handsets accept only a
version 1 certificate signed by a key that they hold, and relays verify each other's certificates without a server.

## Options

| Option | Verdict |
|---|---|
| The key only on the workstation | No enrollment or renewal by default |
| One shared key for crew and dispatcher certificates | A lost disk creates dispatchers until every handset has renewed. Operators cannot enroll |
| A key per server, certified by the CA | Needs a chain, which released handsets cannot parse. Revoking it locks out the third of all handsets that it signed |
| A key per process, in memory, listed in range 0 | No disk has anything. But relays cannot verify it, and a restore forgets the keys made after the backup |
| Two servers sign each certificate | The best against a live attacker, but a new certificate format |
| One share of the CA key per site, combined in memory | Chosen; the only one built. No format changes |

The price: two sites' disks together, or one server's memory, give the key. An unrevoked disk that reaches the overlay does too, but
it could also write any Raft command. Any design that restarts unattended after a power cut gives the key to enough disks.

Shares are per site because one host runs several servers. After each revocation, servers derive new shares from the key in
their memory, so disks lost a year apart do not combine. A peer supplies its share only after a linearizable read of the
revocation list: with its cached list, a server restored from an old disk would have served a revoked one.

Shamir's scheme with a threshold of two is one line through two points; `math/big` does it in ten lines. Its arithmetic is not
constant-time, and runs a few times per process on inputs that no handset chooses.

## The browser

A server-issued short certificate would need the CA key, and so after a restart range 0, just when a page must raise an alarm.
The page instead signs a 30-minute delegation to the gateway's key, which any server verifies offline. Servers of the first release
reject it.

## HTTPS

Constraints on exact host names would make every added server need a new `tls-ca.pem` on every phone. They cover the parent domain
or the surrounding network instead. Widening keeps the key and the subject, so installed copies go on working for the old hosts.
`authority.key` now includes the HTTPS CA, because the backup command had told operators to keep only that file.
