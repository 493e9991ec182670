# fix-151: a Go console that was cut off with its server kept a void acknowledgement

- **Found by** an independent tester (a model), in the clients. The fix of page-70 was incomplete.
- **Symptom.** A revoked dispatcher acknowledged through the console's only server, which failed 20 s later. The console never showed the open alarm again.
- **Cause.** The console's only check went to that server. A later report of the alarm as open scheduled none.
- **Fix.** Such a report schedules a check every 10 s for a minute, which also covers a lost check or answer.
- **Test.** `TestAcknowledgementIsVoidAlthoughItsCutOffServerHasFailed/console_is_cut_off_too`, which failed before.
- **Cost.** Six checks per watched server after each report that contradicts an acknowledgement.
- **Rejected by reading.** Checking at once, as a sender does. A console's answer is again such a report while the server lacks a valid acknowledgement, so that would loop.
