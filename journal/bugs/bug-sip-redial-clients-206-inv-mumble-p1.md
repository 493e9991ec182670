# sip-redial, clients-206 and inv-mumble-p1: why they are open

Independent testers (models) found them. These designs were examined by reading, and none was built. Each bug keeps its test that is expected to fail.

- **sip-redial.** Without a profile, a restarted gateway cannot tell that an open alarm has moved from the dialed group. Joining any open alarm of the account would hide another caller's emergency
  under the wrong group, which is worse than a second alarm. A fix must save each move, in a file that is read before the first emergency and never delays it.
- **clients-206.** Listeners learn of a hold from its frames. A subscription's reply says that the floor is held, but neither by whom nor when a hold without frames ends, so a console would
  show a taken floor for too long instead. A fix needs a message to the gateway at each grant and each end.
- **inv-mumble-p1.** Buffered speech arrives at 1.5 times the rate at which the app plays it. Stopping it at the next grant would drop words, which the user would have to replay.
