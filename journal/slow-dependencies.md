# Slow name servers, paused servers and closed tunnels

Session 1.

## Open

- Every new process still waits 5 s for its first lookup behind a silent name server. Only the resolver's `options timeout` changes that.
- A server behind NAT, and a sole founder, cannot prove that their stored address is theirs, so they wait for a name server.
- An abandoned request stays in the paused server's socket buffer, and relies on the rules for late requests.
- The dashboard's queries are checked with `promtool` and against a server's metrics. It has not been rendered by Grafana.

## Name servers (dns-1)

Timeouts of 3 and 5 s ended lookups just before the resolver asked its second name server. A longer constant would fail again
with search domains, so `network/resolver` has no timeout, and returns the previous result if a lookup is slow or fails.
Reading the other callers found more: only the first address of a name was used, a SERVFAIL ended a server, names were resolved
once, and a new server whose only resolved bootstrap address was its own formed a ring by itself.

Using all addresses had one regression, which the test found: a sole founder took the other addresses of its own name for
bootstrap servers, and never became ready.

## A paused server (cli-1)

| Option | Result |
|---|---|
| A shorter response timeout | Rejected: a restore or a removal may take a minute |
| Sending the request to a second server after a delay | Rejected: every slow change would run twice at once |
| Probing `/healthz` during the request, and leaving only if another server answers it first | Chosen. `handset revoke` took 2.7 s instead of the reported 63 s. A request below 0.5 s sends no probe |

## A closed tunnel (tunnel-1)

A tunnel was opened only after unanswered datagrams, and an idle listener sends none for seconds. Meanwhile the server sent the
burst to the closed tunnel's socket. The end of a tunnel in use now opens the next. With three server processes and UDP blocked, a burst
1 s after the close played 64, 72, 112 and 150 of 150 frames before, and 150 in all four trials after.
