# fix-131: a rolling restart on busy limited links causes gaps

- **Found by** an independent tester (a model), in the media path: up to 361 ms at 2,500 packets/s. The simulator had 233 to 252 ms.
- **Cause.** When a server stopped, all three told every member of every group in a call at once. The subscriptions filled the links just as the calls moved. But
  a small group's listeners already subscribe to every replica, so only the talker needs the notice.
- **Fix.** The listeners' notices are paced and yield to a queue. The stopping replica tells a talker at its next batch.
- **Test.** `TestRollingRestartOnBusyLimitedLinksCausesNoLongGap`. Of 16 seeds, 12 had a violation before, and none after. The tester's script passed once.
- **Not kept.** Slower redirects of registrations left 8 such seeds by themselves, and added nothing to the fix.
- **Cost.** A stop on such links waits for more paced notices, within its limit of 9 s. A burst that starts meanwhile learns of the stop only at its first batch.
- **Open.** Gaps remain at a stop, now with a few of 30 seeds at 1,200 packets/s. [fix-172](bug-fix-172-return-on-limited-links.md) covers the return.

With the [output queue](../output-queue.md), the expected failure no longer showed in 30 seeds, and `TestStopOfAServerOnBusyLimitedLinksCausesNoLongGap` is an ordinary test.
One of 60 seeds still has a pause of 201 ms: the queue held a burst's second batch while the player had only its first frame.
