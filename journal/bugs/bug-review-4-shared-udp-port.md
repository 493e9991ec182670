# review-4: a removed server took the UDP port of its replacement

- **Found by** an independent tester (a model), of the code outside the simulator.
- **Shown:** two directories with one UDP port and different HTTPS ports both started, and one restarted every second.
- **Cause:** a conflict required both ports to be equal.
- **Fix:** an overlap of either local address is a conflict.
- **Test:** `TestOnlyServersThatCannotRunTogetherReplaceEachOther`. It fails at f440436. The tester's script passes with the fix.
- **Cost:** none.
