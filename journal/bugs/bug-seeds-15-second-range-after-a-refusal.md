# seeds-15: `heard` counts 15 of 16 played frames

- **Found by** random seed 1608710 (P7). The handset also reported the burst as missed, twice. It is a regression of `2ab58554`.
- **Cause.** That commit made the refusal of a subscription start a `departure`. A member that had just been added again got `not_member`
  after its join was accepted, and continued to get audio. The batch and the departure each opened a range for the burst,
  and the two divided its played frames. Only an accepted refresh limited the departure, and none had arrived.
- **Fix.** While the group is refused, the departure skips the tokens for which `advanceTo` opens ranges. It still finds later bursts.
- **Test.** `TestBurstThatPlaysAfterARefusalHasOneRange`. The seed passes.
- **Cost.** None.
- **Rejected without a trial.** Ending the departure at the batch would hide the later bursts of a group that has really been closed.
