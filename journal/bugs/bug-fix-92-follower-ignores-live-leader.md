# fix-92: a follower ignored its live leader indefinitely

- **Finder:** an independent tester (a model), area directory.
- **Symptom:** after overlapping pauses of two servers, the third failed `/readyz` for more than 75 s.
- **Cause:** `isReplacingFailedLeader` discarded the leader's messages during every pre-vote of a term in which the
  follower had found the leader down. A quiescent leader sends only one heartbeat per pre-vote, so all were discarded.
  f440436 has the same code, but reported ready after these faults.
- **Fix:** the detection expires after `detectionLifetime` (2 s), as it already did in `handlePreVote`.
- **Test:** `TestFollowerRecognizesTheLeaderAfterFalseFailureDetection` times out without the fix, and converges in 2.7 s with it.
- **Cost:** a stray message of the leader can cancel a pre-vote more than 2 s after the detection.
- **Failed attempts:** none.
