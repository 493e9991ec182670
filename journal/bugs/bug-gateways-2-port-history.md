# gateways-2: a stream that was silent before the answer took over a call
- **Found by** an independent tester (a model) of [the first fix](bug-gateways-2-stale-rtp.md).
- **Cause:** a call could get the ports of one whose phone had never learned of its end. Behind one NAT and without SRTP, no packet tells the two phones apart, so no rule of the latch can fix it.
- **Fix:** each account's `.ports` file lists its calls until the phone confirms the end. A new call takes unlisted ports first, then its own account's. If only another account's are free, it refuses the SSRC of that call.
- **Rejected:** a fixed share of the ports per account needs no file, but makes collisions between the lines of one console likelier. A stored cursor fails for a call that outlasts one cycle.
- **Tests:** `TestSilentPhoneOfACrashedGatewayCannotTakeOverACall`, `TestPortsStayReservedUnlessThePhoneAnswersTheBye`.
- **Cost:** three small writes per call, in the background.
- **Limit:** with every unlisted pair taken, the earlier phone can still win if it has the same account, or an SSRC that the gateway never saw. A call does not wait for the disk, so one that a crash kept from the file is not protected.
