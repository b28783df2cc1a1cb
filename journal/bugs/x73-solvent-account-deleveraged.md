# X73: a move took all equity of an account that the book had made solvent

**Found by** an independent tester (a model), on a devnet of release 0.6.0.

**How it showed.** In a fall of 7%, a long sold 140 of 150 units at 999. The last 10 were deleveraged at 160.7 with the oracle at 930, which left 0.90 of 10,000 USD. In a variant, an ask at 800 times the price took 7,989 USD.

**Cause.** A closing turn never checked solvency again, and took its limit from the restored equity, with no band.

**Fix.** From protocol version 5 a turn ends with the first fill after which the group is safe, and its limit stays within the band around the mark. See [the design](../decisions/forced-closes.md).

**Test.** `ForcedClose.EndsOnceTheBookHasMadeTheGroupSafe` and `TradesNoWorseThanThePriceBand`. Like the other tests of that suite, they also show the bug under version 4. The case leaves 5,752 USD and an open position.
