# K93: gaps above 200 ms with 5% loss (open, without a test)

- **Found by** the project's own [upgrade runs](upgrade.md).
- **Real servers,** at a load average of 60 to 90: a run without loss had no violation. With 5% loss, 148 pauses among 832,115 played frames exceeded 200 ms.
  They began before the first restart, while every server ran `f440436`, and were about as frequent for talkers and listeners of either release. So the upgrade is not the cause.
- **Likely cause.** 121 of them preceded a frame whose number is 1 modulo 4, which suggests a late repair of one datagram of four frames. Talkers choose that size from
  the playout deadline, and ignore the limit on gaps.
- **Attempts at a test.** The simulator had no such gap with 104 members and 15,000 frames, at 2.5% or 5% loss on each host. With 2.5%, pauses of the servers of up to 80 ms gave
  at most 148 ms. With pauses of the handsets too, one of three seeds had one gap of 206 ms, which is too close to the limit for an expected failure.
- **No fix was tried.** Smaller datagrams under loss would cost packets, and need a reproduction on an idle host first.
