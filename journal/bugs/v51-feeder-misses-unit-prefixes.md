# V51: the feeder took `kPEPE` and `1MBABYDOGEUSDT` for the price of one coin

**Found by** an independent tester (a model), by reading the code.

**How it showed.** A configuration in which only one of the market's and the symbol's names had the prefix `k` or `1M` was accepted without `multiplier`.
If every source lacked it, they would agree on a price that is wrong by a factor of 1,000 or 1,000,000.

**Cause.** The check knew only factors that are written in digits.

**Fix.** It knows both prefixes.

**Test.** Two cases of "an unsafe configuration is refused with its cause" in `tests/oracle_feeder.test.js`. The test fails without the fix.
