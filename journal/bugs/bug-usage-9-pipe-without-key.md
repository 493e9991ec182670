# A pipe without a key discarded speech and exited with 0

- **Found by** an independent tester (a model). `ringtalk radio < FILE` sent nothing and said nothing.
- **Cause.** Nothing in the configuration could start a burst.
- **Fix.** Such input causes an error record and status 2. The configuration stays valid, because a program may only listen.
- **Test.** `TestPipeWithoutATalkKeyFailsOnlyForSpeech`.
- **Cost.** None.
