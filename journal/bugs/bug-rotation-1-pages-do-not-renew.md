# rotation-1: a page could not follow a rotation of the CA key

- **Found by** an independent tester (a model), as a lead. In Chromium, a connected page still had its old keys 90 s after the first step.
- **Cause.** A page renewed only at half of its certificate's lifetime or after a change of role, so every page missed every step and had to enroll again.
- **Fix.** Each second a gateway compares its pages' credentials with its own. It tells a page that is a step behind to renew, and then requests a new delegation.
- **Tests.** `web/e2e/rotation.test.ts`, which failed before, and `TestCredentialsPrecedeOnlyLaterStepsOfARotation`.
- **Cost.** One renewal per page and step, at up to 32 per second and gateway. Two new messages; an earlier page ignores the first. A page that is closed for a whole step still misses it.

## page-76: a page with a slow clock

An independent tester (a model) found that a page whose clock was over an hour slow could never renew, because its token had expired. It now takes the time from
its gateway's request for a delegation. The page of the same test is two hours slow.

## A stalled read of the renewed certificate

- **Symptom.** With a real server after a rotation, and a FIFO as the renewed certificate's file, a gateway's handset had not sent its alarm 30 s after the stall.
- **Cause.** After the read's timeout of 400 ms it used the configured certificate for the rest of its run.
- **Fix.** It applies the result of that read when it arrives. `TestStalledReadOfTheRenewedCertificateAppliesLater` failed before. It has no cost.

## Refuted: servers and relays that miss steps

| Run, with three server processes | Result |
|---|---|
| One server is killed for all three steps, and starts with its old files | It is not ready, and `status` shows it as unreachable |
| One server runs without new files, with 70 s per step | It serves during two steps. After the third it is unreachable, is not ready, and logs the untrusted certificates |
| Either then gets the last step's files | 25 s later, without a restart, it is ready, enrolls a handset, and lists all groups while another server is killed |
| Ten relays miss all steps; their 50 listeners renew | Each step falls into a burst of 15 s, of which all 37,500 frames play. From the third step on, none is relayed |
