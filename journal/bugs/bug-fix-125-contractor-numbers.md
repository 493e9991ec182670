# fix-125: `mutual-aid start` refused the contractor `0042` because of the utility's handset `42`

- **Found by** an independent tester (a model) of the operator's tools.
- **Cause.** The check for reformatted numbers included handsets that a contractors' file cannot list. Its advice created no contractor.
- **Fix.** Such a file is compared only with the contractors of its own mutual aid, and the advice has `--tag` and `--expires`.
- **Test.** `TestPlanComparesAContractorsNumberOnlyWithinItsMutualAid`, which failed without the restriction.
- **Cost.** None.
