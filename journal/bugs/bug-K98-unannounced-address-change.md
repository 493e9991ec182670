# A silent listener whose NAT changes its address misses the start of a burst

- **Found by:** The project's own documents.
- **Symptom:** In the simulator, the worst of 29 listeners lost 4.2 s.
- **Cause:** No server can reach the listener before its next refresh. A server that has lost its file of sessions is in the
  same position (K89).
- **Fix:** **Open.** Only a datagram from every idle handset at least once per second would bound the loss to 1 s, about four
  times the refreshes of today. The listener is told of the missed burst, and can replay it.
- **Test:** `TestUnannouncedAddressChangeInASilenceCostsAtMostOneSecond`, expected to fail.
- **Failed attempt:** With a refresh every 3 s instead of 12 s, the worst listener still lost 62 frames instead of 210, against the test's 50.
  That does not justify four times the refreshes, which would also keep a cellular radio from sleeping.
- **Second failed attempt:** A refresh every 2 s passes the test. It takes 17.7 `Subscribe` datagrams per listener and burst against a budget of 2.9, and as many replies.
