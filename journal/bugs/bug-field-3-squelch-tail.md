# Two donor radios keyed each other without an end

- **Found by** an independent tester (a model). One burst caused 15 in 20 s.
- **Cause.** The carrier was ignored only until the transmitter was unkeyed, which is when a receiver's squelch tail starts.
- **Fix.** It is ignored for 0.7 s more. A carrier that lasts longer keeps its audio from the unkeying on, and starts no burst while it is silent.
- **Test.** `TestSquelchTailStartsNoBurst`.
- **Cost.** A reply that ends within those 0.7 s is ignored. A repeater's longer hang time with noise or a tone is not told from a talker.
