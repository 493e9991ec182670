# core-70: a stop or a full disk discarded the burst of a crashed talker

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A listener played 493 frames live, and the recording got 404.
- **Cause.** The frames were only in one replica's memory for 6 s after the crash. A graceful stop ignored them, and a refused store was never repeated.
- **Fix.** A server that stops or drains passes its unstored frames to another replica's memory. If none takes them, it writes them to its own store.
  A refused burst without an upload is stored again after 3 s, and then at intervals of up to 24 s.
- **Rejected.** Always storing at a stop: each talker that merely moves would leave a partial recording.
- **Tests.** `frame_handover_test.go`.
- **Cost.** A stop sends each burst in progress once. Refused bursts can take up to 256 MB, beyond which they are dropped. Protocol version 3 has the call `handover`;
  beside replicas of `f440436`, the partial burst goes to the local store.
- **Limit.** A crash of the replica within those 6 s still loses the frames, as does its stop while no replica or store can take them.
- **Narrowed later.** The replica copies a hold's frames to another one when its talker has been silent for 0.8 to 1.2 s (`TestCrashOfAReplicaKeepsTheFramesOfACrashedTalker`).
  Two crashes within that time still lose them. Closing that gap needs a second copy of every hold, on the handset's disk or on a server, which was not built.
- **Cost of that.** In the simulator, `delay_spikes`, `busy_stalls` and `lte_trace` had the same violations with and without the copy (0, 0 and 8). Over ten seeds of `busy_stalls`, 4,999 pairs were missed
  without it and 5,138 with it; six seeds were worse and four better, by up to a factor of two. `storm_cellular` did not finish in the time available.
- **Emergencies.** A Go handset, a gateway and the radio now save an emergency's burst from its grant on, so the talker's next run uploads all but the last 0.5 s (`TestEmergencySurvivesTheSimultaneousCrashOfItsTalkerAndItsReplica`).
  That costs two writes a second during emergencies only.
- **Why ordinary bursts stay open.** Their frames exist only in the two processes that crash. Keeping them at the other replicas looked free, but those never see them: the talker's replica sends to all listeners itself.
  So any third copy costs a datagram or a disk write for every batch of every burst.
