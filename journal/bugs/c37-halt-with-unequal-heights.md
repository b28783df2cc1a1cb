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

## Second attempt

**An update in the last block.** Its certificate shows that more than a third of stake has executed that block, and lacks only the certificate. Both SDKs
fetch the last 16 certificates and pass them to the validators that are behind, which then serve the same state. They do so only after the earlier state has failed, because
it can split the reachable stake between two heights.

**At most a third of stake reachable.** The client returns its last confirmed answer, with that answer's height, if it knows of no later update and no validator
shows a later block. An answer with prices must be within 40 blocks of the head. The C++ SDK also sent no request while it had no primary, which in a halt with silent validators was most of the time.

**What cannot be fixed.** Without such an answer, the read fails with the last height and its age. Suppose that the validators that answer hold at most a third of stake, so all
may be faulty. A result commits to its block's updates and prices, but to no state, and an update holds neither margins, funding owed, nor the orders and positions that it did not change.
Validators prune the earlier updates. So two histories with different accounts can give the client the same evidence, and any answer is wrong in one of them.
A root over all accounts' views would have to be recomputed at every price change, and existing blocks lack it.

**Tests.** `FaultyValidatorTest.AnAccountWhoseLastUpdateOnlyOneValidatorHasCertifiedIsReadInAHalt`, `AHaltWithOneValidatorLeftGivesTheLastConfirmedState`,
`IngressTest.PassesOnNoForgedCertificate`, and "C37" in `sdk-reads.test.js`.

`KnownIssueC37AFirstReadFailsInAHaltWithOneValidatorLeft` is expected to fail. The first two tests fail without the fix. On real processes, 24 of 24 commands in three such halts listed the last block's orders.
In a fourth run, on three cores shared with 21 other validators, most timed out, which was not traced.

**Cost.** Such a read takes 2 to 3 s. A client keeps 16 certificates, and its last answers about up to 256 accounts.

## Third attempt

"What cannot be fixed" was wrong about the cost: a root over all views need not follow each price change, only each account's turn. With
[heartbeats](../decisions/heartbeats.md), one validator proves the markets, and any registered account with up to 128 open orders.

**Tests.** `HeartbeatTest.AFirstReadSucceedsInAHaltWithOneValidatorLeft`, and "with one validator left, a first read is proven" in `sdk-reads.test.js`.

That left more orders and the used ids.

## Fourth attempt

Heartbeats commit to [pages](../decisions/list-pages.md) of both lists, and the reads by votes are gone.

**Tests.** `FaultyValidatorTest.AFirstReadOfManyOrdersSucceedsInAHaltWithOneValidatorLeft`, and "a first read of many orders is proven" in `sdk-reads.test.js`.
