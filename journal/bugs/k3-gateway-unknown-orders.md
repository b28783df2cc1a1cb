# K3: Orders stayed unknown in the gateway

**Found by.** A model, reading the code and the documents' limits.

**Symptom.** After a long outage or a revoked key they answered -1007 for good.

**Cause.** Nothing revisited an order that the client had given up.

**Fix.** Such an order owes a reload, which decides from the chain's used ids whether it was accepted (G5), and the statement
gives its fills (K2). It stays unknown only where no source has the answer: the chain has forgotten the id, or there is no
observer.

**Test.** `tests/gateway/gateway_outage.test.js`, all three tests. It fails on release 0.4.0 and passes with the fix. Also
`OrderStoreTest.AnExpiredOrderIsDroppedOnlyIfTheChainWouldRememberIt`. The tester's script passes.

**Cost.** One read of the account.

## A resting order that ended in the outage

It stayed `UNKNOWN` even if it had simply filled, the commonest case, because its fills fit a modify and a cancel too
([G31](g31-recovery-guesses-status.md)). Neither the used ids nor the open orders separate the two.

**Fix.** From version 3, a fill's note says whether it completed its order. Such an order is `FILLED`, with its size, and with
its price if the fill was a maker's. That covers other clients' orders and those that a restored journal lost. The value is
masked, so a disclosure does not reveal it.

**Tests.** `OutageTest.ACompletingFillShowsThatARestingOrderFilled`, `NoteTest`, and the last test of
`tests/gateway/gateway_restore.test.js`, which fails without the fix. `gateway_outage.test.js` checks that an order which was
raised, filled to its first size and cancelled is not `FILLED`.

**Cost.** One hash per fill, and two bytes of a note's padding, in both SDKs.

## Updates that validators still held

Once a quorum lacked the first missed update, the C++ SDK skipped the whole gap. After 8 minutes away, that lost 7 minutes of
outcomes that were still served.

**Fix.** It searches, for up to 3 s, for the oldest update that is served, and skips only those before it. The links between
updates verify the result, so a false reply can only lengthen the gap. The TypeScript SDK skips no gap: it closes with an error.

**Tests.** `PrunedUpdatesTest`, and `gateway_restore.test.js`, "an order that ended after the pruned updates has its true
outcome". The second fails without the fix.

**Cost.** About 20 requests after such an outage.

## A cancel that was more than 7 minutes old

An order that left the book without completing, in an update that is pruned, has its true fills and no status. It is `CANCELED` if the trader
or the dead-man switch removed it, and `EXPIRED` if the exchange did. Both leave the same notes, used ids and open orders, and
only the pruned update differs. A note for each cancel would multiply the public outputs, which are kept for ever.

**Fix.** Validators keep updates by a byte budget and no longer for 8,192 blocks. The gateway fetches them as it does after a short absence.

**Test.** `tests/gateway/gateway_long_absence.test.js` stays away for 13,000 blocks with the default settings. It fails on release 0.5.0.

**Limit.** Past that budget the status is still `UNKNOWN`, and its query gets -1007.
