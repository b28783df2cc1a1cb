# X45: the fund pays a trader's own bid on a thin book (open)

**Found by** an independent tester (a model). Before a voted margin increase, one owner opened a long and a short, and bid at the price band. The long was liquidated into that bid, and the fund paid 9,092 USD.

**Cause.** Below two-thirds of maintenance margin the fund covers any fill within the band, and the chain cannot tell that two accounts have one owner.

**Why it is open.** The vote only saves time. Of two opposite positions at the highest leverage, one falls below two-thirds of its margin after a move of 3.4% in either direction, and the same bid then collects the same
payment. So checking orders against passed tiers, or withholding the fund just after a change, would not end it. An honest bidder and an honest trader give the chain the same inputs, and the
exchange's rules require the fund to pay for them. No fix is possible within those rules, and none was built. The market's budget bounds the loss, and any better bid prevents it.

**Test.** `Deficit.KnownIssueX45FundPaysASecondAccountsBidOnAThinBook` is expected to fail.
