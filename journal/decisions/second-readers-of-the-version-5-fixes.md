# Independent tests and second readers of the fixes for protocol version 5

Three independent testers (models) used release 0.6.0 as users. Four more then tried to break the fixes, and read each test that a fix had changed. All ran on one host at a load of 100 to 250, so none of their timings is a benchmark.

## Regressions that the fixes brought

| Area | Ids | Lesson |
|---|---|---|
| Exchange | X110, X111, X112 | Each traded one loss for another. The property checker had copied the engine's new rule, and so hid X111 |
| Bridge | B53, B54, B55 | B54 could have frozen all funds of the immutable contract. Only a migration on real processes showed it |
| Nodes | K70, V77, V78 | Each fix held for one faulty peer or source, and failed with a second kind beside it |
| Clients | C116, W50 to W53 | |

No further tester has tried the fixes of these. Start with a hedge that has a jump in one leg and is then paused, and with many small accounts behind thousands of orders that cannot fill.

## Changed tests

| Verdict | Test | Done |
|---|---|---|
| Weaker | `Containment.PausedPriceSetsNoFundingPayment` | The old steps run under version 4 |
| Weaker | The `endTime` assertion of `gateway_new_journal.test.js` | `GapTest.APageThatEndsInsideAGapWithAnOpenOrderFails` |
| Weaker | `PauseChecker` | It requires the gain of jumps again, but allows X111's remainder |
| Weaker | `TransactionSenderTest.ARefusalRaisesTheFees...` no longer refuses an urgent call | Open |
| Weaker | The fee property no longer checks a fill's types. `PriceGap.DeleveragingReaches...` pins only the sum of two hedges | Open |
| Loose | `PathMisuseTest` allows sequencing 25 ms, for a measured 15 | Open |
| Not read | `SlowUpstreamTest.PausedUpstreamCostsOneShortTimeout`, which moved to real sockets; the successor of the test of the rule that X112 deleted; the contract test of B54 | Open |

The other changed tests were as strict, or had prescribed their bug.

## Leads that were read and not run

- A purchase of one lot after a wrong jump may drop a position's kept gain. A market that is paused across the upgrade has no recorded jumps.
- X60's cancel may hit a large order whose simulated fill is 0. A refused post-only order cancels resting orders that could fill in part.
- A dead-man switch that was set in version 4 names no key, so X86 remains until it is set again.
- In TypeScript, a held conditional action may delay the cancels behind it by up to 2 s. One update with about 250,000 accepted orders may exceed the decoder's limit.
- A revoked account with a gap may keep its fetch slot, so about 256 would starve a shared gateway. Nine hosts can still fill the public listener.
- Paging `allOrders` backwards may not advance if `limit` late orders share one time.
- `contract propose-move` does not check the successor. A repeated move of an equal amount may report success and move nothing. Deposits to a replaced contract during a second move may never be credited.
- On Arbitrum, `block.number` is that of layer one, while the bridge counts `disputeBlocks` in the logs' numbers.
- Epoch proofs from peers have a fixed limit of 4 s, for replies of up to 6 MiB.

## Case scripts whose set-up no longer fits

X85's and X94's scripts wait for a funding rate that a pause now drops. G78's waits for a list that is now an error until it is acknowledged. A second reader agreed with each, and ran a corrected script:
those of X85 and G78 fail on release 0.6.0 and pass now, and X113's control covers X94. The recorded load must stop sending `requiresPredecessor` with cancels (X87), and its checker does not know that a revocation disarms a switch (X86).
