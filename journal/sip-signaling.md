# SIP signaling: transactions and dialogs of our own

Session 1.

## Still open

- No TLS, SRTP or NAPTR, no host names in `c=`, and no session timers of the gateway's own. Callers' refreshes work.
- A nonce is valid at one gateway, so a balancer must keep a `Call-ID` on one. A key that the gateways share would lift that.
- The gateway cannot answer a proxy's challenge of its BYE or OPTIONS.
- The probe for OPTIONS shows that a server answers a handshake, not that any group has a majority. An alarm needs no more.
- `signaling.UDPSocket` pins the source address with Linux's control messages. Elsewhere it was not tried.

## Problem

sip-22 to sip-25 all lay between the gateway and the dialog layer of sipgo 1.7.4: it keeps the first `Contact`, ends a request when one lookup fails,
cannot choose a source address, and repeats a 200 after 0.5, 4.5 and 8.5 s. The gateway already worked around that library with a filter that parsed
each message twice, a reader that replaced itself to free a table, a second path for INFO, and a cache of results.

| Option | Result |
|---|---|
| Further workarounds | Each of the four needs its own, and TCP would bypass the filter that keeps unauthenticated requests stateless |
| **sipgo's parser, with our own transports, transactions and dialogs** | Chosen. A user agent server needs little of RFC 3261, and all four workarounds are deleted |

The cost: with [the floor proxy](floor-proxy.md), the gateway grew from 4,611 to 5,924 lines outside tests, most of it this package.

Reading against the RFCs found more, all fixed:

| Area | Fault |
|---|---|
| Transport | No TCP. No `received` without `rport`. Parameter names were case-sensitive. A malformed request got no 400. Media left from the primary address too |
| Transactions | A repeated BYE or an unmatched CANCEL was mishandled, a merged INVITE got 401, stateless responses changed their tag, and a BYE was repeated for only 2 s |
| Dialogs | No strict routes, `maddr` or UPDATE. `Require` was ignored in a re-INVITE. A second offer could cross the gateway's |
| SDP | The version grew without a change. An answer's dynamic payload type needed an `rtpmap`. Old payload types stopped at once in a re-INVITE |
| RFC 4733 | A key that is held for 1.4 s at 48 kHz counted again, so one `9` was several presses. Packed events, and events with the caller's own payload type, were lost |
| Digest | Only the first `Authorization` header counted, and only lower-case digits and a bare user name |

## Decisions

- **A request tries each way to its peer**, 0.5 s apart: the addresses from the latest lookup that succeeded, and the source of the latest request.
  Choosing one fails either behind a NAT or after a change of `Contact`.
- **sip-21: each probe connects a handset of its own**, at most every 2 s, and only when OPTIONS arrives. An account's standing connection would notice
  an outage after 22 s, and would show an idle console as present.
