# Search by name, and the console's types

Session 1.

## Still open

- A search folds every name of every range on the event loop, as the earlier one lowered them. There is no index.
- Until every server is upgraded, the servers' search has the earlier order, and the pickers offer the typed name.
- The types of the gateway's own messages (`protocol.ts`) are still written by hand.

## Search

"Depot 7 Lines" was not among the first 120 of its matches, numbers sorted as text, and "nunez" did not find "Núñez".

| Option | Verdict |
|---|---|
| `Intl.Collator` and `x/text/collate` | Rejected without a trial. Their tables differ by version and locale, and neither ranks matches |
| A fuzzy-search library on each side | Rejected. Two libraries give two orders, and a dispatcher must not be offered a near miss of a crew's number |
| **Five ranks and a byte-ordered key, once in Go and once in TypeScript, with shared cases** | Built |

`after=NAME` still pages the API. The rank of a handset depends on its display name, so the server looks that up.

## Types (console-1)

The console declared `is_membership_unknown` on the list, the server set it on each row, and a test patched `JSON.parse`
to agree with the console. A reflection test now writes `api_types.ts` from the result types of the Go client.
tygo was not tried: it converts whole packages, and does not know that the page reads tokens as strings.

Comparing each flag with its readers found three more that were ignored: `may_lack_reports` (console and CLI),
`latest_expiry` (both), and the partial-view header of `/v1/status`, which the gateway does not pass on.

## Session 2: export times of an earlier commit

These figures were in `docs/investigation.md`. They were not measured again.

As of commit `6ad7e9d`, with three servers and the CLI on one busy 32-core AMD EPYC machine, exporting 150 bursts of 1 s took 0.4 s. 18,000 took
51 s, and a repetition that had to ask again who heard each took 35 s (one run of
`go test ./cmd/ringtalk -run - -bench Export -benchtime 1x`).
