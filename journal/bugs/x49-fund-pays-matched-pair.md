# X49: after a price spike, a matched pair withdraws the market's insurance budget

**Found by** an independent tester (a model). One owner opened a long and a short with 20,000 USD. The oracle reported 23 times the price for a second, and
the pair then held 1,019,859 USD.

**Cause.** The mark jumped past the short's bankruptcy price, and the fund paid the long the difference, up to the market's budget. The rules prescribed that.

**Fix.** The rule is changed. A group closes on the way to the new mark, at its bankruptcy price, and the fund pays no counterparty
([the design](../decisions/mark-moves.md)). The tester's pair now keeps 19,886 USD, which is its deposits less fees. Validators can also cap a market's open interest.

**Tests.** `Promises.NoCoalitionGainsFromTheFund` (`Promises.SearchFindsX45AndX49InVersion3` shows that its search finds this on the old rules), and `PriceGap.WinnerWithdrawsNoMoreThanTheLoserHad`.
