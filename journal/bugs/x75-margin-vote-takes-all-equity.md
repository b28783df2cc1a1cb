# X75: a higher margin rate took all equity with no price move

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** A vote raised the maintenance rate from 2.5% to 10%. A long kept 8 of 9,928 USD at an unchanged price.

**Cause.** The written rule deleveraged at the bankruptcy price, even if the group was solvent.

**Fix.** A group that is solvent at the reports is deleveraged at the mark, slice by slice, until it has its maintenance margin. See [the design](../decisions/forced-closes.md).

**Test.** `ForcedClose.HigherMarginRateTakesNoEquity`. The case leaves 9,928 USD.

**Cost.** A deleveraged holder no longer gets the group's remaining equity, which was up to two-thirds of its maintenance margin.
