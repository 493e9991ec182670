# fix-130: slow listeners lose audio while the servers' links are busy (open)

- **Found by** an independent tester (a model), in the media path: up to 600 ms of a burst at 2,500 packets/s and 120 ms each way, without a fault.
- **Cause.** The link's queue and the coalescing of batches use the time that a slow listener needs. Admission allows that queue.
- **Failed attempt.** Coalescing only while the link's delay and the slowest listener's path still fit. Over three simulated seeds, the lost frames fell from 163 to 0
  at 2,500 packets/s. But it sends more packets: they rose from 858 to 2,831 at 1,500, and from 336 to 1,357 in a rolling restart. Admission must change with it.
- **Also measured.** At 1,000 packets/s, five groups of 40 lose over 80% of the frames of admitted bursts, with or without that attempt.
- **Test.** `TestSlowListenersOfBusyLimitedLinksLoseNoAudio`, expected to fail. The simulator needs 1,500 packets/s to exceed the limit.
