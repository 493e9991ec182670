# operator-8: a removed server reported no alarms and a total loss

- **Found by** an independent tester (a model), of the operator's tools.
- **Shown:** after `drain` and `remove-server`, the still running server gave `alarm list` an empty list, and `recover` proposed to empty every range. A cut-off server did likewise.
- **Cause:** both answers came from the local view, and nothing checked that view. A rejection as revoked was only logged.
- **Fix:** a server that a peer has rejected as revoked, and that no peer has answered since, refuses every authenticated request. Before it gives its status or
  alarms, a server contacts a majority; before alarms, it also waits for the open alarms of one of those peers per site. Otherwise it marks the answer as
  partial, and the client asks its other servers. A plain 503 was rejected, because the last running server must still show its alarms; only an empty
  list is refused. `recover` refuses to abandon a server that answers at its URL.
- **Test:** `TestRemovedServerRefusesRequests`, beside `TestCutOffServerGivesNoFalseAnswer`. It fails at f440436. The tester's script passes with the fix.
- **Cost:** one further call to each server per `status` or `alarm list`. Without a majority of the servers, `alarm list` fails if it knows no alarm.
