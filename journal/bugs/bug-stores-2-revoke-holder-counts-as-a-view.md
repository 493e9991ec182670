# stores-2: `group acknowledge` closed an alarm that nobody was shown

- **Found by** an independent tester (a model), of the stores.
- **Shown:** `group show`, a second crew's alarm, `group revoke-holder`, `group acknowledge`: the second alarm was closed.
- **Cause:** every request for a group's status counted its alarms as seen. `revoke-holder` and the console made one without displaying them.
- **Fix:** both ask for the status without the alarms, and only alarms that are returned count as seen. Counting them only on request was rejected,
  because programs that list and then acknowledge would stop working.
- **Test:** `TestRevokeHolderDoesNotCountAlarmsAsSeen`.
- **Cost:** none. A server of f440436 ignores the parameter, so the bug remains through it.
