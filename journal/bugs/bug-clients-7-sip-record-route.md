# A console behind a proxy was dropped after 62 s

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** The gateway ended the call although every OPTIONS was answered.
- **Cause:** Responses were admitted only from addresses that had sent an authenticated request.
- **Fix:** A response is admitted if it belongs to a current dialog. A related lead was confirmed and fixed: an ACK with the
  branch of its INVITE never reached the dialog.
- **Test:** `TestRequestsToProxyUseListeningSocketAndGetTheirResponses`, `TestAckWithBranchOfInviteConfirmsCall`.
- **Cost:** None known.
