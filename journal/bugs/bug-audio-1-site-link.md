# audio-1: a failed link between two sites silences listeners

Found by an independent tester (a model), in the audio path. Listeners played nothing for as long as their site and the talker's were separated.

- **Cause.** They asked their own site's replica to forward. It could not reach the talker's replica either, and replicas did not forward for replicas.
- **Fix.** They now do. A replica that serves only replicas never asks for that itself, so no cycle lasts. During a hold the request is made before the
  other replica has timed out, and burst hints also reach servers that subscribe.
- **Failed attempt.** Making the early request without a hold too exceeded the budget of idle datagrams (5.3 against 4.2).
- **Test.** `TestAudioBypassesAFailedLinkBetweenTwoSites`: up to 6 s of 6 s were lost before.
- **Cost.** One more hop between sites while the link is down.
