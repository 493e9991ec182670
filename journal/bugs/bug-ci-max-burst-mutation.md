# No seed detected the removal of the controller's maximum burst

- **Found by** the full CI: `TestRemovedMechanismCausesViolation/max_burst` had no violation in 3,000 seeds.
- **Cause.** The seeds exceed the limit only after it is lowered during a hold. A handset now applies a lowered limit at its next renewal, which hides the removal of the controller's revocation.
- **Change.** The mutation removes both. `TestControllerRevokesAHolderThatMissesALoweredMaximumBurst` tests the controller's revocation alone, and fails without it.
- **Wrong guess.** An earlier failure of this step was put down to a damaged build cache.
