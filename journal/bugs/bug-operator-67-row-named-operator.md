# operator-67: a contractor's row named `operator` became the first operator

- **Found by** an independent tester (a model) of the operator's tools. `roster import` and `handset add` had the same mistake.
- **Cause.** The first operator has no record, so its name looked free, and a new record of that name keeps the role operator.
- **Fix.** An import refuses such a row unless it has an explicit role, and `mutual-aid start` always does. Requiring the role operator was a wrong turn: it also refused the demotion of access-2.
  Mode `create` needs an explicit role for that name.
- **Test.** `TestPlanRefusesANewRowWithTheNameOfTheFirstOperator`, which failed on the old code.
- **Cost.** The same applies after the first operator's deletion.
