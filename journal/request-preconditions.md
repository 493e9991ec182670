# Session 1: the client holds a request's precondition

## Still open

- A request without `step`, as from `curl` or a client of protocol version 3, is protected only from its arrival on. So is every request while a server of version 3 remains.
  `directoryservice/legacy_attempt.go`, `admin/client_connection.go`, `wsconn/confirm_peer.go` and the gateway's `confirmPresence` exist for those.
- The import of a range has no base: a range with frequent changes could then never be restored. A proxy that delays one can still undo later changes.
- The console shows `outdated_base` as an error, and does not prepare again. The gateway passes no reason to the page.
- The completion records in range 0 remain. With a base they decide only the response of a repeated attempt, not its safety.

## The problem

A range refuses a command if another request has written its keys since the command's base. The server chose that base from the
request's age, TCP's acknowledgements and pongs. A proxy (operator-62), a stopped clock (request-1) and a second attempt that read other data
(operator-66) each gave a late request a new base.

## Options

| Option | Why not, or why |
|---|---|
| A time as the base | One number, but a slow clock dates a later write before it |
| The revisions of all ranges | Every change would read every range, and wait for those that are down |
| The revisions in a header | A deletion touches every range, and proxies limit a header to about 8 KB |
| Resolved commands in the response | A client could forge them, so they would need a signature, and a deletion's are a search |
| **The revisions of the request's ranges, in the body** | Passes proxies and the page's gateway unchanged. An earlier server ignores `step=prepare` and executes the request, which is the fallback |

The base has a random secret. It determines the request's ID and its enrollment codes, so a late attempt cannot replace the code that the client has.
A client prepares again only if its single commit was refused. After an unknown outcome it keeps the base, and fills in only the ranges that had not answered.

A deletion writes the handset's record last, so it first asks that range whether the base is outdated. Otherwise a late deletion would end the memberships, and then fail.

## Numbers

Three server processes, and a proxy that answers 504 and delivers the request after a later change:

| Command line | Later changes undone, of a role, a roster's membership, the retention, an incident's close and a handset's re-creation |
|---|---|
| dcdc0b6 | 5 of 5 |
| This release | 0 of 5 |

Each change costs one more request. A deletion also reads every range once more. A first version counted a client's attempts by its connections, which also counted probes and uploads.
