# audio-2: a handshake on a slower link discards every frame for 30 s

Found by an independent tester (a model), in the audio path.

- **Cause.** The whole growth of the round trip counted as a one-way queue, at the talker and again at the listener.
- **Fix.** Where the wall clocks fit the session's bounds and show no such queue, that suspicion raises a link's delay to at most 130 ms.
- **Test.** `TestAudioPlaysAfterAHandshakeOnASlowerLink`: the whole burst was lost before.
- **Cost.** For those 30 s, a wall clock whose error hides a real queue makes frames seem younger. With a provably wrong wall clock the old behavior remains.
- **Still open.** If the wall clocks of both the talker and the listener are provably wrong, a round trip of 200 ms stays silent. Limiting the suspicion changed nothing: a wrong clock
  alone adds 100 ms at each end (K91), and a smaller bias would let frames of an asymmetric link play after 400 ms. `TestAudioPlaysAfterAHandshakeOnASlowerLinkWithWrongWallClocks` is expected to fail.
