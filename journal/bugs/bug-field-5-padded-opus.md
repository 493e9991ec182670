# field-5: padded Opus packets distorted speech

- **Found by** an independent tester (a model).
- **Symptom.** Two encoders' packets alternated.
- **Cause.** Packets of code 3 were transcoded, and the others forwarded.
- **Fix.** Padding is removed, and a burst that needs transcoding stays transcoded.
- **Tests.** `TestPaddedFramesAreForwardedAndNoTwoEncodersAlternate`.
- **Cost.** None.
