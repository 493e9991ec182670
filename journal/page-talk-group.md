# The page's talk group

**Problem.** The page derived the group of a press from four objects whenever it was asked. By reading, it had the faults of the Go
client (dispatch-1, dispatch-6, dispatch-10): an order ended a private call, any later hold was a read-back, and the fallback group
replaced every group that was not listed as available. A call that was started during a press said "Talk goes only to" while the press stayed in its group.

**Decision.** `talk_group.ts` is a port of `internal/handset/talkgroup`, and passes its vectors. `Membership.updateTalkGroup` is the only
place that announces and confirms a move. The page differs in what it feeds the state: a replay, a second caller and any call to a
console do not take Talk, and **End call** during a press ends that press instead of continuing it in the group.

| Option | Why not |
|---|---|
| Keep the getters, and fix each case | Three rounds had done that, and the four clients still differed |
| Confirm a move only after its tone has ended | A reply within that time to a call that has just begun would go to the group |

**Test.** `speech_routing.test.ts` runs a whole `Session` against a model of the gateways, with random presses, selections, calls, orders,
incidents, cuts, dead zones and reloads. It checks that Talk moves only with a signal and between presses, that each frame reaches only the
audience of its capture, and that it is stored once or kept with a notice. `SEED_COUNT` sets the number of seeds. Of its first 60 seeds,
one found that Talk moved while the button of a refused press was down, and one an error of the model. With all actions equally likely,
12 seeds did not notice an order that ends a call; each seed now favours a random half of the actions, and the 40 seeds notice it.

**Limit.** A voice message of under 10 frames counts as a reaction to its tone, and is dropped without a notice.
