# An SRTP call was silent after a transfer by a re-INVITE without SDP

- **Found by** an independent tester (a model) of the clients, on real processes.
- **Cause.** The gateway's offer precedes the new phone's key, so the gateway kept its key, its SSRC and its rollover counter, which that phone cannot know.
- **Fix.** A change of either key changes the SSRC.
- **Test.** `TestTransferWithoutAnOfferStartsANewStream`.
