# Mumble's fallback tests talked within a millisecond of their move

- **Found by** a run under load: `TestSpeechStaysInTheFallbackGroupIfTheSelectedGroupIsReceiveOnly` lost its speech as `receive_only`.
- **Cause.** A race of the tests. The gateway dates speech by its arrival, and a stall at its start made it 60 to 124 ms older, so that it preceded the move.
  With eight copies at once, 8 of 18 transmissions got the earlier channel or none. No user reacts to a move that fast.
- **Change.** The three tests wait 1 s after the move. With five copies at once, 44 of 44 runs passed.
- The random test of audiences had the same race after an incident's moves, by reading, and waits too.
