# 16 short bursts in an outage made a gateway discard emergency speech

- **Found by** an independent tester (a model). The alarm arrived without its speech, and Mumble later said "stored now".
- **Cause.** The queue's limit counted bursts of any length and priority. The older bursts were warned of after the loss, so their stored tone followed it.
- **Fix.** The limit is 160 s or 256 bursts, and an emergency counts only emergency speech. A loss cancels the pending warnings.
- **Test.** `TestOrdinarySpeechLeavesRoomForAnEmergency`, `TestEarlierSpeechGetsNoStoredToneAfterALoss`.
- **Cost.** A proxy can hold twice as much speech, and more short bursts go out after an outage.
