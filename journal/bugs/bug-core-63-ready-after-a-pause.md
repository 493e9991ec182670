# core-63: a server was ready in the first 20 ms after a long pause

- **Found by** an independent tester (a model), in the core.
- **Symptom.** `/readyz` answered 200 although every range had replaced the server. Stopping the next server then cost the majority.
- **Cause.** Readiness used the state from before the pause.
- **Fix.** After a pause of 2 s or more, a peer must answer a ping at least 0.5 s after its end, unless no peer is alive.
- **Test.** `TestServerThatLostItsReplicasDuringAPauseIsNotReady` failed before.
- **Cost.** Such a server is unready for 0.5 s plus up to one heartbeat.
