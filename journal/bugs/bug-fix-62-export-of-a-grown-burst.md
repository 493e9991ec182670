# fix-62: a repeated export kept `live` for a burst that had grown

- **Found by** an independent tester (a model), in the fix of files-3.
- **Symptom.** A burst was exported with 25 frames, and again with 100. `heard.csv` still said `live, 25, 25`, and was never updated.
- **Cause.** Any saved answer was preferred to `unknown`, or to a failed request, although it described a shorter recording.
- **Fix.** When a recording has gained frames, each saved answer that may depend on them becomes `unknown` before the merge. It keeps
  its played count and explanation.
- **Test.** `TestRepeatedExportOfAGrownBurstDropsOutdatedAnswers` fails without the fix. The tester's script passes.
- **Cost.** None measured.
