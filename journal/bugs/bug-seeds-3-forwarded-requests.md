# seeds-3: the leader trusted every forwarded request

Found by the simulator; [the traces](bug-seeds-3-open-seeds.md) have the symptoms and causes of seeds 800594 and 801383.

- **Fix.** The first server adds the certificate's issue date, and every later one calls `Authorize`. Each server converts a new request's send time to the
  latest that its clock bounds allow, and drops a copy that is over 2 s old. The leader repeats its refusal of an emergency for younger copies.
- **Rejected.** Committing each refusal: a non-member could then write to any log and evict outcomes. The earliest bound, as in `rpc`: a slow link would expire live requests.
- **Tests.** `TestRequestForwardedForARevokedHandsetPreemptsNobody` and `TestDelayedCopyOfARefusedEmergencyPreemptsNobody`.
  The latter fails without the stored refusal (unexpired copy), and without the age check (another leader).
- **Other forwarded messages.** Frames need a grant, which the outdated server cannot receive without the list.
- **Cost.** Up to 20 bytes per forwarded request.
- **Limits.** A server of `f440436` adds neither field. A copy still counts as new if, within its 2 s, both the permission and the leader change.
