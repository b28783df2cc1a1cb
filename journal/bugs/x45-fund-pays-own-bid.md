# X45: the fund pays a trader's own bid on a thin book

**Found by** an independent tester (a model). Before a voted margin increase, one owner opened a long and a short, and bid at the price band. The long was liquidated into that bid, and the fund paid 9,092 USD.

**Cause.** Below two-thirds of maintenance margin the fund covers any fill within the band, and the chain cannot tell that two accounts have one owner.

**Failed attempts.** Both were built and run on a devnet, and neither is kept.

- The new initial margin applies from the block after the vote passes. That refuses the tester's orders. Opened just before the vote, the same positions still take 9,092 USD. It also lets a risk change skip its delay.
- For a solvent group, the fund pays no more per lot than the mark has recently moved. That stops both. But with no vote at all, a fall of 4% lets the same pair take 7,192 USD. It also deleverages honest
  accounts that the rules want the fund to cover.

So the vote only saves time. An honest bidder and an honest trader give the chain the same inputs as that last run, and the exchange's rules required the fund to pay for them.

**Fix.** The rule is changed. No liquidation trades beyond the bankruptcy price, so the fund pays nobody ([the design](../decisions/mark-moves.md)).

**Tests.** `Deficit.FundPaysNoSecondAccountsBidOnAThinBook`, which was expected to fail in release 0.5.0, and `Promises.NoCoalitionGainsFromTheFund` (`Promises.SearchFindsX45AndX49InVersion3` shows that its search finds this on the old rules).
