# operator-49: four unconfirmed leads in restore and enrollment

An independent tester (a model), in the tools of operators, named them without scripts.

| Lead | Result |
|---|---|
| A restore reports a limit of priority as kept, and lifts it | Reproduced in 2 of 400 simulated histories. The backup excluded the handset from the incident, so the correction did not store its later restriction, and `member add` gave it full priority. It is stored now: `TestRestoreKeepsTheRestrictionOfAHandsetThatTheBackupExcludes` |
| A restore discards former members before their bursts expire | Reproduced. The group forgot a retention that was raised after the backup, while the bursts kept it. The import now keeps the longest: `TestImportKeepsFormerMembersForARetentionThatTheBackupLacks` |
| A restore during an upgrade changes `heard`, and records disagree with groups | Not changed. Replicas of both versions must apply an import alike, so its fixes need protocol version 3. On real servers, removals held and tokens rose at each step of an upgrade; `heard` was not checked |
| A new certificate is briefly refused as revoked | Not tried. By the code, a server refuses a revoked name until the new list reaches it, and an enrollment does not wait for every server |

Both tests failed on the old code. The last two leads were reproduced later: [restore](bug-operator-49-heard-in-an-upgrade.md), [enrollment](bug-operator-49-new-certificate-revoked.md).
