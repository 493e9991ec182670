# audio-2: a handshake on a slower link discards every frame for 30 s

Found by an independent tester (a model), in the audio path.

- **Cause.** The whole growth of the round trip counted as a one-way queue, at the talker and again at the listener.
- **Fix.** Where the wall clocks fit the session's bounds and show no such queue, that suspicion raises a link's delay to at most 130 ms.
- **Test.** `TestAudioPlaysAfterAHandshakeOnASlowerLink`: the whole burst was lost before.
- **Cost.** For those 30 s, a wall clock whose error hides a real queue makes frames seem younger.

## Wrong wall clocks

- **Cause.** With a provably wrong wall clock, each end counted its whole round trip as one-way delay. Two links of 200 ms left no time.
- **Fix.** That assumption may use a frame's slack, but may not silence a link of up to 260 ms. A listener removes as much of its own assumed bias as the
  burst's fastest batch needs. A talker, which cannot know its listeners, assumes at most 200 ms.
- **Tests.** `TestAudioPlaysAfterAHandshakeOnASlowerLinkWithWrongWallClocks` lost the whole burst before. `TestDelaySpikeOnAnAsymmetricLinkWithAWrongWallClockPlaysNoLateFrame` guards the bias that stays.
- **Failed attempts.** Limiting only the suspicion of a queue changed nothing. The listener's rule alone played up to 220 ms, and left most listeners silent from 230 ms.
- **Cost.** If such links really have nearly all of their delay in the burst's direction, frames that were discarded can now play after 400 ms. No node can
  tell that from the symmetric case, as in [K90](bug-K90-estimated-capture-time.md), and silence on a working link is the worse error.
  `TestAsymmetricLinksWithWrongWallClocksPlayNoLateFrame` is expected to fail: frames play at 460 ms.

## No fix is possible for the rest

The expected failure has 220 ms from the talker and to the listener, and 5 ms back. Delay every action of the talker by 107.5 ms and advance every action of the listener by as much,
together with their clocks. All links then have 112.5 ms, and each node reads the same clocks and messages as before, so it decides the same. There the frames arrive after 245 ms
and must play; here they arrive after 460 ms and must not. Only a right wall clock distinguishes the two.
