# O10: a change of stakes stopped verification, and the chain halted

**Found by** the simulator, in one of 20,000 seeds (9946291 on `a881466`). Blocks became final, but no result was certified from the last block of an epoch on.

**Wrong guesses.** The run had a dead Byzantine validator that withheld witnesses, so I suspected K31's fix, and then a missing epoch key. A trace of each batch showed that every validator held the witnesses and the key.

**Cause.** Validators 3 and 4 checked a batch of the epoch's last block. Validator 4 was a newcomer with no stake, so their reports were short of a third. The next epoch gave it stake before validators 1 and 2 had hedged.
The same two reports were then over a third. But only the arrival of a report decided a verdict, and hedging calls nobody while the reported stake is enough. So validators 1 and 2 neither decided nor checked.
They could not fetch the block either: its result is signed with the old stakes, in which validators 3 and 4 certify nothing.

Release 0.4.0 has the same code. Any change of stakes at a boundary can cause it, with no Byzantine validator. It is a halt after a join in which the newcomer has voted, as in [K17](k17-halt-after-a-join.md), but that run is lost, so I cannot show that it had this cause.

**Fix.** Each step of hedging first decides a tally that has enough of the current stake, which is the rule for a report that arrives then. The witness pool already sums its sync reports again at a boundary.

**Test.** `SchedulerTest.ReportsDecideOnceANewEpochGivesTheirSendersEnoughStake` failed before the fix. The seed passes with this change alone.

**Cost.** One more sum of stakes for each late batch.
