# An order's answer was confirmed although a query might not find it

- **Found by:** a review of the journal (a model).
- **How it showed:** By reading: a replica that stored an answer entered the index only after 5 minutes. A test showed that the index was empty at the confirmation, and that a non-member's discarded answer was confirmed too. The omission after a move was not reproduced.
- **Cause:** `RunIfIndexed` accepted any present replica, and a reply could not refuse an answer.
- **Fix:** A replica publishes at once when it stores an answer, and the confirmation waits for the index. A discarded answer gets `ErrNoRecording`. For 4 s after a range regains its leader, a query of receipts asks every server (inv-heard-index; by reading, without a test of its own).
- **Test:** `TestAnswerOnAReplicaIsConfirmedOnlyOnceTheIndexNamesAStore`, `TestAnswerThatIsNotStoredIsNotConfirmed`.
- **Cost:** The first answer in a group waits for one commit and one retransmission, and needs the range's majority.
