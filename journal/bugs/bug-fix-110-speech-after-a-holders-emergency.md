# fix-110: speech after a SIP holder's emergency key was discarded without a second grant

- **Found by** an independent tester (a model), in the clients. It is a regression of [clients-60](bug-clients-60-emergency-during-own-hold.md).
- **Cause.** A release, a BYE or `no_quorum` cancelled the emergency press, for which that speech was queued.
- **Fix.** While speech is queued, the press stays open, also after the call, and is repeated after `no_quorum`. Its hold sends the speech and then ends if the caller has released.
- **Test.** `TestSpeechAfterAHoldersEmergencyOutlastsAReleaseAndAnOutage`.
- **Cost.** The end of such a call, and so a new call of that account to that group, can take up to 10 s. Without a grant in 10 s the speech was still lost, with a tone.

## A grant after more than 10 s

- **Cause.** The queue was discarded after 10 s, because the end of the call waited for it, and so did the next call to the group. A console without `mc_queueing`
  lost it at once behind another emergency.
- **Fix.** After 10 s the queue takes no more audio, and stays until the grant. The caller hears the tone for an unconfirmed burst, is refused at the next `no_quorum`,
  and hears when the burst is stored. An ended call waits in the background, and passes the queue to a call that replaces it.
- **Found by reading, fixed with it.** Each repeated press raised a new alarm once the first was acknowledged. An ended call that waited reported others' bursts as heard.
  An MCPTT emergency after a release counted as a retransmission of the waiting press.
- **Tests.** `queued_speech_test.go` in `floorproxy`, and with paused server processes in `sip`. The latter and the former expected failure fail on the old code.
- **Cost.** The speech can pre-empt a talker long after it was said; if its call has ended, under 1 s of it is played and the rest is recorded.
- **Rejected by reading.** Adding the speech to the first hold's recording, which would then overlap another holder's.
- **Limits.** The queue is discarded, with a tone, if the emergency is refused for a lost permission
  or behind 256 others.

## A gateway that stops before the grant

- **Cause.** The queue was only in memory. A handset saves only bursts, which need a token.
- **Fix.** The gateway writes each account's queued speech to a versioned `.speech` file, every second while it changes and at the shutdown. After a start it requests the hold as an ended call does.
- **Test.** `TestQueuedSpeechOutlastsARestartOfTheGatewayInAnOutage`, which fails without the file.
- **Cost.** A crash loses the last second of the queue. One within a second after the grant sends the speech twice. From the grant on, the speech is as durable as that of any hold.
