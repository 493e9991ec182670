# Answers about who heard rest on reports that cover the burst

## Problem

`heard` took a handset's last stored state to last until its next one. That is true only if every join reaches a store, and promptly.
Four things broke it: a store that discarded receipts, a handset that never sent its later ones, servers that crashed with a join in memory,
and a handset whose own store had not taken the start of a burst.

## Design

| Rule | What it replaces |
|---|---|
| A server adds at most 8 KiB to one part of a report, and a store refuses no receipt | One record per group and hour, with a silent limit |
| A reply follows the write, and acknowledges its own round. States leave in order, and every receipt has a due time | A round that each change restarted, and a wait of up to 20 s for a refresh |
| A join leaves with its subscription, and is stored at once at its first frame | The next refresh, and the next flush |
| A missed burst ends the join that had played an earlier one | One count per missed burst as the only evidence |
| A count is saved when the playout ends, and needs no reply | A count that only a server's description created |
| Each store keeps its outages. If two had one during a burst, an absence needs a later state | "Unless a later report is missing" on every such answer |
| An answer without a later state has `may_change` | The same phrase |

## What is still inferred

A handset that was closed or had left, and has not reported since, is `offline` or `other_group` with `may_change`. That is false if its join is lost without an outage of two
stores: the only server that got the report crashes within about 0.1 s of the first frame, and the handset then never reaches another. A handset that crashes within
0.2 s of a first frame, before its own store has written, is `offline` too. Closing either window needs a write before the audio.

Dates still decide which states lie near a burst (K16), because a group that was never joined has no token to state.

## Options that lost

None of these was built.

- **`unknown` for every handset that has not reported since the burst.** It is sound, but a crew that is switched off stays `unknown` for days, and one on another group for an hour.
- **A periodic report of each unjoined group.** A dispatcher has up to 6,000, and the answer is due in 15 s.
- **Audio only after the join is stored.** It adds a commit in two sites to the first word of each call, and silences a site whose stores are full.
- **Any one server's crash as a doubt.** Members on other groups do not notice it, so each failover would leave them `unknown` until their hourly report.
- **Parts by a hash of the handset.** Small groups would get a record per member and burst, and each flush of a large one would rewrite every part.
- **A duration in each state.** It needs one more receipt per join. Reading the next state needs none, and works for old handsets and old reports.

## What the model with faults found

`TestAnswersAgreeWithThePlayoutUnderFaults` asks every 3 s while five listeners change groups, lose coverage and crash, and replicas crash or lose a link. Its first 24 seeds found, in the new design:

- a count that waited for a query's backoff of over a minute;
- `offline` for `other_group`, because a restarted replica states too low an age;
- a notice with one frame too few, after a leave and a join;
- `unknown` for a join that had reported its tokens, because the first rule for outages accepted only a later date.

Seeds up to 90 gave no false answer of `heard`. Seed 67 found that a count was not saved after a leave, and seed 80 that a state which an outage had delayed was not renewed. Two still fail:

- Seed 85: an unjoined handset whose own servers survive does not notice an outage of the stores, and stays `unknown` until its hourly report.
- Seed 29: a handset that missed a burst without coverage, and then changed groups while servers were failing, got no notice. Its queries after each leave found no burst; the cause is not traced.

The model allows two delays beyond 15 s. A handset without a subscription takes up to 30 s to notice that all of its servers have restarted. And if no replica has dated a burst's audio,
a join of the next minute makes the answer `unknown` until it has reported its tokens.
