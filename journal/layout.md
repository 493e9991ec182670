# Layout, and what was removed

42 sibling packages became ten layers. The order differs from the first design in one place: `deployment` and `server` are above
`gateway`, because the server process embeds the browser gateway and `deployment` writes a server's files. `netem` stays in
`network`, because the event loop of a real server applies the benchmark's site delay.

`client` declares its own types and converts each event. The load generator needs impairments, pauses and relay faults, which
were public; it now gets them from `internal/handset/testhook`, and still runs the real `client` package.

| Mechanism | Measured alone | Decision |
|---|---|---|
| Handwritten CBC-MAC for relay tags | 1.3 points of the profile of a relayed group (cost-reduction.md) | Replaced by HMAC-SHA-256. Last present in 69fb68a |
| `linkname` to `runtime.goyield` | Never; 7% together with Pebble's ticker | Removed. Last present in 69fb68a |
| Three huge-page reservations | Server 3 to 4%, generator 12% (cost-reduction.md, load-generator.md) | One package, `hugepage` |
| Assembly prefetch | 7 to 10% for small groups (cost-reduction.md) | Kept |
| `UseHomeServer` | A quarter fewer idle packets (media-topology.md) | Kept |
