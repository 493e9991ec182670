# fix-131: a rolling restart on busy limited links causes gaps (open)

- **Found by** an independent tester (a model), in the media path: up to 361 ms at 2,500 packets/s. The simulator has 233 to 252 ms.
- **Probable cause, not traced.** A stopping server hands over its streams whatever the spare capacity of the other links.
- **Fix.** None was tried. The attempt at [fix-130](bug-fix-130-slow-listeners-on-limited-links.md) made the gaps longer.
- **Test.** `TestRollingRestartOnBusyLimitedLinksCausesNoLongGap`, expected to fail.
