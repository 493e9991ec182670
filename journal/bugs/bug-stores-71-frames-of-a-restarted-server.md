# stores-71: a server's restart and a later crash of the talker lost 8 to 14 s of speech

- **Found by** an independent tester (a model) of the stores.
- **Symptom.** A listener played 1,113 frames live, and the recording had 620.
- **Cause.** The frames of a hold are in one replica's memory. A graceful stop moves the talker without silence or a gap, so it did not save the burst.
- **Fix.** A talker saves its burst once any session that acknowledged it has closed, or is silent for 3 s.
- **Failed attempt.** Saving at each change of server allocated 527 instead of 476 kB per burst, above the budget.
- **Rejected.** Storing the frames at a graceful stop: that omits a crash of a server that the talker has left.
- **Test.** `TestSpeechBeforeAServerRestartSurvivesACrashOfItsHandset`.
- **Cost.** From then on the handset rewrites its burst file every 500 ms until the burst ends.
