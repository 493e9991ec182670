# A handset could tunnel only to its configured servers

- **Found by** an independent tester (a model). With those down and UDP blocked, an alarm was not delivered.
- **Cause.** A URL was requested only once its server was silent, when nobody could answer.
- **Fix.** The handset asks 10 s after a handshake, keeps 64 URLs, and assumes the default URL for a server that it has used.
- **Test.** `TestHandsetLearnsTheURLsOfItsServersWhileUDPWorks`.
- **Cost.** One request and answer for each server that a handset uses.
