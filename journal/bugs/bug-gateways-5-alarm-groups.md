# gateways-5: a SIP call lost track of its alarms

- **Found by** an independent tester (a model).
- **Symptom.** An alarm in the fallback group had no tones or withdrawal, nor had one in an incident after a redial (clients-210). An incident moved a call from its alarm's group (gateways-14). A redial from a receive-only group could not talk, and raised a second alarm (clients-203, inv-alarm-state).
- **Cause.** Tones, withdrawals and moves each had their own idea of the call's group.
- **Fix.** One list has the groups of the call's alarms, and an active alarm keeps the call in its group. A redial replaces the call that dialed the same number, and joins its alarm.
- **Tests.** `TestEmergencyIsRaisedFollowedAndWithdrawnInEachState` of SIP, `TestRedialToAReceiveOnlyGroupAccumulatesNoAlarms`.
- **Cost.** None. A redial before a restarted gateway has the profile can still raise a second alarm.
