# The radio used the wrong group until its profile arrived

- **Found by** an independent tester (a model). A file went to the first group, and emergency speech after a start without coverage was discarded as `receive_only`.
- **Cause.** Nothing of the profile was saved, and a request bound to a group at once.
- **Fix.** `Config.Profile` takes a saved profile. The radio saves one, and holds its input for a fresh one. An emergency that precedes the first profile moves to its group.
- **Test.** `TestFileThatPrecedesTheProfileGoesToTheHomeGroup`, `TestEmergencyIsRaisedFollowedAndWithdrawnInEachState`, `TestEmergencyBeforeTheFirstProfileMovesToItsGroup`.
- **Cost.** Without coverage, input waits 1 s, and 10 s at the very first start, during which a crash loses it.
