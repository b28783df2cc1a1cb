# C37: no account could be read in a halt that left one validator ahead

**Found by** an independent tester (a model).

**How it showed.** After about one partition in 20, the heights were 279, 279, 280 and 279, and `balance` failed for the whole halt.

**Cause.** A regression of [K13](k13-unproven-reads.md). A read needed a third of stake at or above the client's height.

**Fix.** After 1 s in a stall, both SDKs accept a confirmed earlier state. It must not be below the account's latest known update, an earlier
read or the resumed height. If the last block changed the account, the read still fails, because only one validator holds that state.
A first attempt left out the markets, which each command reads first.

**Test.** `FaultyValidatorTest.AHaltWithOneValidatorAheadGivesTheEarlierStateUnlessTheAccountChanged` fails without the fix. The tester's
script failed before the fix. The TypeScript rule has no test of its own.

**Cost.** Such a read takes 1 s, and its marks are those of its own, earlier height.
