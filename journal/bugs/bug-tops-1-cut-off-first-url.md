# tops-1, tops-4: the command line took a cut-off server's answer as final

- **Found by** an independent tester (a model), on real processes. With a cut-off first URL, it denied an open alarm, could not revoke a holder and listed nothing. With two such URLs it changed nothing.
- **Cause.** Only a few endpoints marked a partial view. Any other answer was final, and any two 503s ended the call.
- **Fix.** `markPartialView` follows every request: after a 503 or an incomplete answer the server confirms its view, and marks a partial one, so the caller asks every other URL.
  An alarm is denied only after the server has a majority's alarms. While a peer is down, that denial has the reason `partial_view`, because the list also shows the alarms that only a cut-off server has.
  A search probes all unreadable substitute names at once; one after the other they took over a minute.
- **Tests.** `TestClientSkipsEveryServerWithAPartialView`, `TestActionReachesTheOnlyServerThatHasTheAlarm`.
- **Cost.** One round of pings, shared by concurrent requests, after such an answer. If no server has a majority, a command waits for every URL, and no longer for two.
- **Rejected.** A confirmation before every request pings every server each time. Status 503 for an unknown server broke `remove-server HOST`, which expands the name after a 404.
- **Not covered.** `GET /v1/display-names` omits the names of silent ranges without a mark.
