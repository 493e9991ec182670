# A second SIP socket crashed the gateway

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** `concurrent map read and map write` after a call whose `Record-Route` differed from its source.
- **Cause:** sipgo opened a socket on all interfaces for the new destination, with a second reader of an unprotected map.
- **Fix:** Every request names the listening socket as its local address. The map has a lock, and its entries expire.
- **Test:** `TestRequestsToProxyUseListeningSocketAndGetTheirResponses`.
- **Cost:** None known.
