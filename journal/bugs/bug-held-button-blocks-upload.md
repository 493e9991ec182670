# A button that stayed down blocked a page's uploads and its alarm tone

- **Found by** CI and by a run under load: "a burst that reaches the time limit on a slow link is stored" ended with "not confirmed as stored".
- **Cause.** Uploads waited while a talk control was down, also after the time limit or a refusal had ended its press. If the hold had moved to another gateway, only an upload
  completes its recording, so a stuck key kept the speech unstored. On a console the same condition silenced the tone of open alarms.
- **Fix.** Both wait only while `Transmitter.isTransmitting`: a control is down, and its press can still capture or waits for its group.
- **Test.** `dead_zones.test.ts`, "a button that stays down…", which failed before with "only partly stored".
- **Cost.** None.
