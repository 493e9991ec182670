# seeds-11: `no_quorum` while a handset's parents cannot reach the controller

- **Found by** the simulator, with seed 1502785 at `115ba052`. Three servers could reach only a fourth, and five presses in a large group got `no_quorum` although the range had a majority.
- **Cause.** A request reached the controller through its proxy and a follower, but the controller sent the status only to the proxy, which it could not reach.
- **Fix.** If the proxy seems to be down, the controller also sends the status to the follower, which passes it on. Only a status from the leader takes that hop, so none circulates.
- **Test.** `TestPressIsGrantedWhileItsParentsCannotReachTheController`. The seed has no such refusal now. Its changed execution has a gap of 460 ms for two listeners during a drain in the same partition, which was not traced.
- **Cost.** One more datagram per such status. The controller and the follower must both be upgraded.
