# access-54: seven leads

**Found by** an independent tester (a model), in access control.

| Lead | Cause and outcome | Test |
|---|---|---|
| A Go console's acknowledgement, made without access, applied once access returned | The console repeated it, and a server dates it by its arrival. A console that knows of its refusal now discards pending acknowledgements and refuses new ones. If access returns before the console learns of the refusal, which takes a few seconds, the acknowledgement still applies on arrival | `TestAcknowledgementWithoutAccessIsNotRepeatedAfterReadmission` |
| The job title "Operator" made a contractor an operator | `mutual-aid start` refuses the row, and every import names its promotions | `TestImportCreatesNoOperatorSilently` |
| `--expires "2030-03-01 00:00"` lasted a day longer | The rule for spreadsheets applied to flags too. It now applies only to cells | `TestExpiresFlagTakesMidnightAsATime` |
| A lapsed member could not be removed by name | The CLI's check for misspellings refused it. It now accepts an incident's former member | `TestLapsedIncidentMemberCanBeRemovedByName` |
| Adding a group silences tagged crews that are receive-only in it | That is DIR-8. The comment of `keepPermissions` was wrong, and the manual now names the case | |
| `heard` said `unknown` for a listener that ran throughout | Refuted: the listener had started just before the burst. With 10 s between them, the answer is `frames_lost` | |
| A stalled RTP link is recorded as silence and then as speech | Unchanged: docs/sip.md states both, and all 185 packets were stored | |
