# X40: a paused market's traders still paid for another market's loss

**Found by** an independent tester (a model). In three variants of [X34](x34-kept-profit-hides-other-loss.md), a bystander lost up to 5,035 USD at its entry price.

**Cause.** A settlement price did not count as the correction of a kept mark. A loss that closed during the pause was cash, so the fall from the wrong mark bore it. An older loss was charged to
whoever held the other side, even a later buyer.

**Fix.** A settlement price corrects a kept mark as a report does. The bound of [X38](x38-stop-moves-deficit.md) leaves out profit at the kept mark as far as it paid for losses realized during the pause,
and charges an older loss only to a holder's own profit.

The first fix left out all profit at a kept mark. A second tester showed that a true fall in a pause then became bad debt, for a long that had withdrawn profit earlier.
`Deficit.WinnerOfAFallInAPausePaysForProfitThatWasWithdrawnBeforeIt` covers that.

A true pause price and a true gap give the chain the same inputs as a wrong kept mark. Another market's winner then pays an older loss, but only from its profit:
`GapAfterATruePauseTakesAtMostProfitFromAnotherMarket`.

**Tests.** `Deficit.SettlementCorrectsAKeptMarkAsAResumptionDoes`, `LossThatClosedInAPauseIsWrittenOff` and `OlderLossCostsALaterBuyerNothing` failed before the change. The tester's three variants pass.

**Cost.** If the winner has closed during the pause, the fund pays, or bad debt stops withdrawals.

**Protocol version 4.** The fix above went with the rules for splitting a deficit, and the bug returned. [Kept profit](../decisions/kept-profit.md) now prevents the loss instead of attributing it.
