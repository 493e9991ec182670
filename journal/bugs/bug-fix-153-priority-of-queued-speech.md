# fix-153: an ordinary SIP request inherited the emergency priority of queued speech

- **Found by** an independent tester (a model), in the clients. It is a regression of fix-110.
- **Symptom.** A caller pressed `*` while earlier speech waited for an emergency hold. It then held the floor at priority 3, so a real emergency had to wait.
- **Cause.** A request of any priority made the waiting press the caller's own.
- **Fix.** Only an emergency does. An ordinary request becomes a press of its own when the hold of the queued speech has ended. Meanwhile the caller is told of the queue or of an outage.
- **Test.** `TestNormalRequestDoesNotInheritThePriorityOfQueuedSpeech`, which failed before.
- **Cost.** That request enters the floor's queue only after the queued speech is sent.
