# seeds-3: three failing seeds at `0f73781`

Found by the simulator, and not shown on real processes. These are the traces. The other `bug-seeds-3-*` entries have the fixes.

## 800594: a revoked handset gets the floor

- **Symptom.** `removed_talker`: a grant at 13.7 s, after a revocation that was confirmed at 9.6 s. Nobody heard the burst, and the next talker was queued behind it.
- **Cause.** server-0 received nothing from its peers, so it missed the revocation and kept the session. It could still send, and forwarded the request
  through server-3 to the leader. `checkPermission` checks membership but not revocation, and the [stamp](../revocation-stamps.md) stops only an older receiver.
  Unlike in K31, the revocation reported success.
- **Test.** `TestRequestForwardedForARevokedHandsetPreemptsNobody`: the revoked handset's emergency ends another's hold in 40 of 40 seeds, and in 0 without the isolation.
- **Suggested fix.** Forward the certificate's issue time with the request, and let the leader call `Authorize`. The name alone would also refuse a replacement device.
  Check the other messages that a server forwards for a handset.

## 801383: `preempted` without an emergency

- **Symptom.** `call_ended` at 13.66 s.
- **Cause.** An emergency at 6.8 s was refused with `no_such_group`. Two of its copies waited at the paused server-3, which forwarded them at 13.54 s, after the
  group had been created again. `refuseRequest` stores no outcome and a request has no deadline, so the leader queued it as new.
- **Test.** `TestDelayedCopyOfARefusedEmergencyPreemptsNobody`, with `receive_only` as the refusal: 40 of 40 seeds, and 0 without the pause.
- **Suggested fix.** Commit the refusal of an emergency with `OPERATION_END`; that needs a bound for groups that do not exist. Alternatively, the first server
  drops a request that its session's clock bounds show to be older than the timeout of a press.

## 801112: an alarm waits although a server runs

- **Symptom.** `late_alarm`: 3.8 s after the press, and 0.19 s after eight of nine servers were connected again.
- **Cause.** The remaining server-6 was not among the handset's bootstrap addresses. The handset had a session to it from 11.7 s, left it while it was isolated, and closed
  the session at 21.1 s. `sessionpool.closeUnused` discards the address too, and a search dials only bootstrap addresses. The checker counts every server of an
  earlier session as [known](bug-late-alarm-seeds.md).
- **Test.** `TestAlarmReachesAServerWhoseSessionWasClosed`: in 37 of 40 seeds the alarm has not arrived after 20 s, while that of a new handset does.
  It arrives when a bootstrap server returns. The other seeds produce no closed session to the added server.
- **Suggested fix.** Keep a bounded list of the addresses of closed sessions, and dial them with the bootstrap addresses.
