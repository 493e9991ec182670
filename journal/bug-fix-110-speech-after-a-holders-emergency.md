# fix-110: speech after a SIP holder's emergency key was discarded without a second grant

- **Found by** an independent tester (a model), in the clients. It is a regression of [clients-60](bug-clients-60-emergency-during-own-hold.md).
- **Cause.** A release, a BYE or `no_quorum` cancelled the emergency press, for which that speech was queued.
- **Fix.** While speech is queued, the press stays open, also after the call, and is repeated after `no_quorum`. Its hold sends the speech and then ends if the caller has released.
- **Test.** `TestSpeechAfterAHoldersEmergencyOutlastsAReleaseAndAnOutage`.
- **Cost.** The end of such a call, and so a new call of that account to that group, can take up to 10 s. Without a grant in 10 s the speech is still lost, with a tone.
