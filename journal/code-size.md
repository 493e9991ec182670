# The size of the code

Problem: Go outside tests grew from 73,325 lines (e83e423) to 86,760 (e90f692). The goal was 78,000, without denser code and
without losing a documented feature or a check. **It was not reached.**

```sh
git ls-files '*.go' | grep -v '_test.go\|pb.go' | xargs cat | wc -l
```

| Area | e83e423 | e90f692 |
|---|---|---|
| Recording, on servers and handsets | 6,485 | 10,392 |
| Browser gateway, WebSockets and tunnels | 1,361 | 2,744 |
| Simulator, checker, load generator, audit and peer benchmark | 17,765 | 19,737 |
| The rest | 47,714 | 53,887 |

## Searches

| Method | Found |
|---|---|
| `deadcode ./...` | One public function of `client`, and helpers of tests |
| `dupl -t 60` | Five-line declarations of call tables, and one list of constants |
| Reads and writes of every field, and uses of every function, from the type checker | Two options that nothing set, and two functions without a caller outside tests. Other unread fields are map keys, JSON, fields that e83e423 requires, or counters that tests read |
| Coverage of the protocol packages by their own tests and the simulator | No obsolete branch among the functions that never ran: they serve the HTTP API, real disks, gateways or rare limits |
| `modernize` | One loop |
| Reading `cmd`, `client`, `deployment`, `server`, the SIP gateway, `bench`, `sim` and a third of recording | The first two rows below |

The growth is the features: tickets and the location index, export, admission, call quality, hosts, standby connections and the
emulated page. A cut of 8,700 lines would have to remove some of them.

## Changes

| Change | Lines | Kept |
|---|---|---|
| One cancellable sleep for nine, one strict YAML decoder and path resolver for two, typed test hooks, two unused options | -33 | Yes |
| `rpc.VisitAll` in place of recording's countdown; the server's stores and metrics grouped by job | -30 | Yes |
| Subconditions named and lines above 120 columns wrapped | +1,066 | Yes. The long lines were the density that the goal excludes |
| Argument counts of commands derived from their usage lines | -32 before wrapping | No. Its calls were long lines, and wrapping them undid the gain |
| Splitting long messages too | Over +100 in the commands, the server and `bench` alone | No. A search no longer finds a split message |

## Kept without a trial

| Candidate | Why it stays |
|---|---|
| The types of `client` as aliases of internal ones, about 250 lines | The public documentation would lose its fields ([layout](layout.md)) |
| The audit's second checker | Its independence is its purpose ([audit](audit.md)) |
| Send workers | A single server process would lose half of its capacity ([cores](cores.md)) |
| Parallel sites and the cryptography stub of the simulator | Rings of 1,000 servers need them ([control-plane-scale](control-plane-scale.md)) |
| Three maps of two generations | Each has about ten lines and another rule for rotation |
