# The radio sent speech after `select` to the previous group

- **Found by** an independent tester (a model). `release`, `select` and `talk` within 200 ms continued the first burst.
- **Cause.** The proxy outlasted the release, whatever the selection.
- **Fix.** A change of the talk group ends the transmission.
- **Test.** `TestSpeechDirectlyAfterASelectionGoesToThatGroup`.
- **Cost.** A selection while a key is held starts a further burst.
