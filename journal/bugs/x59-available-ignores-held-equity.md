# X59: the available amount ignored held equity while a mark lagged

**Found by** an independent tester (a model), by reading, and confirmed on the exchange library.

**How it showed.** In a cascade in a market with an announced settlement price, a long was shown 1,080 USD as available. The right amount at the report was 380.

**Cause.** Reads use a copy of the market whose mark is the report. The copy lacked the announced price, and the fields that hold the notional of an untrusted mark.

**Fix.** The copy has them.

**Test.** `PriceGap.AvailableAmountCountsAnAnnouncedPriceWhileTheMarkLags` fails without the fix.
