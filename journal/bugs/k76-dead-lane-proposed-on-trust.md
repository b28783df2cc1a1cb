# K76: a leader proposed a dead lane's last batch, whose witnesses nobody had

**Found by** a developer (a model), when a simulator test failed after unrelated changes had moved its timing.

**How it showed.** `Traffic.PowerLossOf29PercentOfStakeCausesNoLongGap` had a gap of 235 ms against its 120. Of eight cluster seeds, only the test's own showed it. Release 0.6.0 had 65 to 84 ms on all eight.

**Wrong guess.** That the new request scheduler had delayed a fetch. A trace showed each request leaving on time, and the proposer answering that it lacked the witnesses.

**Cause.** The lane lost power between a batch and its witnesses. 92 ms later a leader proposed that batch on trust, because a validator that is not about to lead counts as down only after 150 ms. The guards could not vote, and the round timed out.

**Fix.** On links with no queue, a batch that no validator has reported is not proposed on trust once its lane has been silent for 50 ms and a round trip. The leader fetches its witnesses, as for any other such batch. That run's gap fell to 77 ms.

A first version counted from the batch's own arrival, and so also held back live lanes. It failed a unit test of trust.

**Test.** That one, unchanged.
