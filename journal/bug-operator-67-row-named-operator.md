# operator-67: a contractor's row named `operator` became the first operator

- **Found by** an independent tester (a model) of the operator's tools. `roster import` and `handset add` had the same mistake.
- **Cause.** The first operator has no record, so its name looked free, and a new record of that name keeps the role operator.
- **Fix.** An import refuses such a row unless it has the role operator, which the output names and `mutual-aid start` refuses.
  Mode `create` needs an explicit role for that name.
- **Test.** `TestPlanRefusesANewRowWithTheNameOfTheFirstOperator`, which failed on the old code.
- **Cost.** The same applies after the first operator's deletion.
