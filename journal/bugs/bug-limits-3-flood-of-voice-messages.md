# limits-3: voice messages in a large group make servers refuse other groups' presses

Found by an independent tester (a model): 1,000 messages in a group of 2,000 gave 254 of 370 presses of other groups `overloaded`.

- **Cause.** A message was admitted at no cost while the measured load was low. Each makes every member ask the servers about it, and the load follows seconds later.
- **Fix.** `TryAdmitMessage` charges each server half a second of the group's burst, against the capacity below a load of 0.65. The controller counts its own messages, and a reservation tells the others.
- **Test.** `TestFloodOfVoiceMessagesRefusesNoPress`. In the tester's script, no press was refused.
- **Cost.** Such a flood takes longer: the script stored three messages per second, so its 1,000 need about five minutes.
