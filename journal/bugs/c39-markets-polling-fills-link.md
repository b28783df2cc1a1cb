# C39: an idle gateway filled a 2 Mbit/s link with reads of the markets

**Found by** an independent tester (a model).

**How it showed.** With 21 validators and 120 markets it downloaded 552 kB/s instead of 47, and orders on a slow link got -1007.

**Cause.** A regression of [K13](k13-unproven-reads.md), which confirmed each of the gateway's two reads a second with 8 to 21 validators.

**Fix.** Both SDKs ask their own validator first, and confirm its reply only if the markets' names or units differ from those of the genesis or of
the last confirmed reply.

**Test.** `FaultyValidatorTest.MarketsWithConfirmedUnitsAreReadFromOneValidator` failed without the fix, and went with it. The tester's script failed before it.

**Cost.** Prices, funding rates, fees and states in a read of the markets are one validator's word, as in release 0.4.0, and it can hide a later listing
from a new client. That stayed open, as `KnownIssueC39AForgedPriceIsReturned`. The marks in an account's read are confirmed. Once a market has been listed after the genesis, each command confirms the markets once.

## Second attempt

**Fix.** Every read of the markets is confirmed, by the digests of [C40](c40-large-read-on-a-slow-link.md), so it still transfers one copy. The fallback to one
validator's word is gone. The terminal starts from the genesis, whose names and units never change, and reads the markets only when it needs more, so a cancel needs no read.

**Tests.** `FaultyValidatorTest.AForgedPriceIsOutvoted`, which replaces the expected failure, `LongMarketsAreTransferredOnce`, "C39" and "C42" in `sdk-reads.test.js`,
and `tests/terminal-one-validator.test.js`.

**Cost.** A read takes a round trip more, and fails with at most a third of stake reachable. Validators of release 0.4.0 each send a copy, so against them a gateway has the traffic above.
