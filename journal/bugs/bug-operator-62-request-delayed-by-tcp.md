# operator-62: TCP delivered an abandoned request after a partition

- **Found by** an independent tester (a model), in the operator's tools.
- **Symptom.** 20 of 20 confirmed demotions were undone, and a cancelled drain began again.
- **Cause.** The client's kernel retransmits a request after its socket is closed, and the close follows later. The server dated the request by its arrival.
- **Fix.** If a change arrives more than 1 s after its connection's start or previous response, the server first sends the first byte of the response, and waits for TCP's
  acknowledgement. A closed socket answers with a reset. This needs no clock and no help from the client, and covers every method but GET.
- **Test.** `TestChangeOnAnIdleConnectionNeedsAnOpenSocket` fails without it. Both original scripts, with the API and the CLI, pass.
- **Cost.** A round trip, and perhaps TCP's delayed acknowledgement, for such a request.
- **Still open.** Behind a proxy, only the proxy's connection is checked. A server on another system than Linux checks nothing.
  A request that a proxy has delayed has the same bytes as a new one. `TestRequestThatAProxyForwardsAfterItsClientHasLeftUndoesNothing` is expected to fail.

| Rejected | Reason |
|---|---|
| The client's time in a header | Released clients send none, and a client's clock may be 10 minutes off |
| The previous response as the command's base | A released program with a pool of connections would get 503 for its own sequential changes |
| An unrequested `100 Continue` (built first) | It changes what clients parse, and not every HTTP library skips it |
