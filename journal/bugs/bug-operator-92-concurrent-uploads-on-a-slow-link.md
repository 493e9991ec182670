# operator-92: a restore failed at 64 kbit/s

- **Found** while following a tester's (a model's) lead about slow links, with three servers behind a proxy of 64 kbit/s.
- **Shown.** The restore of 1,500 handsets in 16 ranges failed with "read request body: i/o timeout".
- **Cause.** Each 32 KiB of a body has 20 s, and up to 16 uploads shared the link.
- **Fix.** A range whose concurrent upload fails is repeated alone, and the later ones are sent alone too. The same restore then took 358 s.
- **Rejected by calculation.** Smaller chunks: at 500 bytes/s, one TLS record takes over 20 s. Fewer bytes in flight: that slows every large restore.
- **Test.** `TestRestoreSendsOneRangeAtATimeAfterAFailedUpload` failed on the old code.
- **Cost.** A restore that cannot succeed makes one more attempt.
