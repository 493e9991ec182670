# A gateway's queued speech played to the next holder of a name

- **Found by** an independent tester (a model) of the clients, on real processes, for a group, an incident and a private call.
- **Cause.** A queued burst and its press named only the group.
- **Fix.** Each burst keeps the group's version and the capture time, also in the speech file. A press for captured speech sends them (`FloorRequest.queued_speech`), and the controller refuses it as it does a voice message. For a call it uses the revocation list, because a press can overtake the request that updates the call's record.
- **Rejected.** A check against the gateway's profile, which can arrive after the grant.
- **The same elsewhere.** Speech that a dead zone kept in a Mumble app went to the channel that the app had shown, by name. The gateway refuses it once a new membership has that name (`TestSpeechThatADeadZoneDelaysDoesNotReachTheNextIncidentOfItsName`). It cannot tell a new holder of a call's peer.
- **Test.** `TestQueuedSpeechDoesNotReachTheNextHolderOfItsName`.
- **Limits.** A controller of protocol version 4 ignores the field. A press that precedes the first frame has none, and lasts at most 1.85 s without an answer. Calls are dated by clock, to 1 s. An emergency of a radio or Mumble app goes to any group of the profile, as before.
