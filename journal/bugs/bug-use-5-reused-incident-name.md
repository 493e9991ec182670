# use-5: a handset did not select a new incident with an earlier one's name

- **Found by** an independent tester (a model) of plain use.
- **Shown.** Two members selected their own group during `storm`, and missed its close. When a new `storm` opened, they only scanned it.
- **Cause.** A selection identified its incidents by name.
- **Fix.** It also keeps their opening time, and a later one counts as a new incident. An earlier one comes from an outdated profile. Pages store the field with their selection.
- **Test.** `TestNewIncidentWithTheNameOfAStoredOneIsSelected` failed on the old code. The tester's script passes. No page was tested.
- **Cost.** One optional field. A selection of an earlier release adopts the time of the first profile.
