# K35: a validator whose lane no block took rationed its clients for good

**Found by** the simulator: `EachMisbehavior.BreaksNoPromiseThroughFourEpochs/withhold_witnesses` saved 216 orders of one trader and dropped 86. An independent tester (a model) traced it.

**Cause.** Blocks leave out a lane whose witnesses or batches do not arrive, and leaders carry its promised orders. Its unexecuted [window](../decisions/one-window.md) never advanced, and was full after 178 orders.
Under pressure the ingress refused bursts and asked one leader only, so a failed round dropped the orders. Enough got through to keep the clients from moving. The earlier limiters needed completions to start, so they never did.

**Fix.** If 8 final blocks in a row take nothing of a lane, blocks are on time and its round trip shows no queue, its orders leave both windows. The fixed bounds still count them.

**Tests.** That one, and `ControllerTest.ALaneThatBlocksLeaveOutHasNoPressureUnlessItsLinkHasAQueue`.

**A wrong test beside it.** `WithheldLane.FailsOneProposalOnlyIfWitnessesGoToCheckersAlone/3` took a batch for withheld although only three of its six copies had passed the filter. The others had left earlier, with witnesses,
so the block was rightly final. Small batches now leave at about the proposal's time, which is when the test starts to withhold. It now counts from the first batch of which no witnesses have left. Its expectations, seed and load are unchanged.
