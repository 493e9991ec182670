# An emergency call during the shutdown raised no alarm

- **Found by:** An independent tester (a model), in the Go client and the SIP gateway.
- **Symptom:** The INVITE got 503, and no alarm existed after the restart.
- **Cause:** The path for rejected calls refused to connect a handset after SIGTERM.
- **Fix:** The alarm is raised directly after authentication, in every state of the gateway. The socket closes before the
  handsets do.
- **Test:** `TestEmergencyCallDuringShutdownIsSaved`.
- **Cost:** None known.
