# clients-306: an emergency `Press` moved Talk out of its own group

- **Found by** an independent tester (a model). During an emergency hold in an order's group, `GetTalkGroup` returned the selected group.
- **Cause.** The press ended the wait for the read-back, and only `SelectEmergencyGroup` claimed the emergency's group.
- **Fix.** An emergency press in the talk group claims it too, while its alarm is open.
- **Test.** `TestEmergencyPressKeepsTalkInItsGroupUntilTheAcknowledgement`.
- **Cost.** None.
