# The digest challenge went to the source port

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** A phone that receives only at its Via port could not call.
- **Cause:** Stateless responses ignored the Via header.
- **Fix:** Without `rport`, they go to the Via port, like the other responses.
- **Test:** `TestChallengeGoesToPortOfVia`.
- **Cost:** A phone behind a NAT that changes its port now needs `rport` for REGISTER and OPTIONS too, as it did for calls.
