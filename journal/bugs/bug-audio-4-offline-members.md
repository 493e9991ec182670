# audio-4: offline members make idle servers refuse presses

Found by an independent tester (a model), area audio.

- **Symptom.** One press in a group of 10,000 members, three of them connected, made all servers answer `overloaded` for 0.5 s.
- **Cause.** A large group's burst was charged by its member count.
- **Fix.** Each fan-out server states its direct listeners in `Subscribe`, and refreshes early when that count has doubled or halved. An older server is still charged its share of the members.
- **Test.** `TestOfflineMembersCauseNoOverloadRefusal`: 21 refusals before, none after.
- **Cost.** One optional field. During a join surge the count can be 2 s old, and the server's own measurement then corrects the load.
