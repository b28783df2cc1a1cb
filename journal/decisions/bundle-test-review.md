# Review of the tests that changed with bundles and heartbeats

A second reader (a model), who wrote none of the changes, compared `226d7f8` with `47ad0170`: every test name, the removed lines of the tests, the simulator
and the audit, and `docs/promises.md`. Of 2,003 test names, 44 are gone, and 336 are new. No test is skipped or disabled, and no seed was replaced.
One pinned state hash, of the cascade trace, changed with the stored ranges of marks.

## Removed or renamed tests

"Restored" marks a successor that this review added.

| Test | Successor | Strictness |
|---|---|---|
| `EnvelopeTest.ResealedActionKeepsItsCommitmentAndVerifies` | `ResealedBundleKeepsItsCommitmentsAndVerifies` | Stricter: 1, 3 and 128 slots |
| `EnvelopeTest.RejectsForgedSignature` | `TheSignatureCoversTheSignerTheHeaderAndEverySlot` | Stricter |
| `SealedOrdersTest.AnyoneCanCheckTheProofOfASealedWitness` | `AnyoneCanCheckTheProofOfEachSealedWitness` | Stricter |
| `SealedOrdersTest.OrdersOfOneTraderShareNoEightBytes` | `OrdersOfOneTraderOrOneBundleShareNoEightBytes` | Stricter: all pairs |
| `EntryTag.DependsOnEveryBitOfTheEntry` | `DependsOnEveryBitOfTheEntryAndTheSlots` | Equal |
| `ActionTest.EveryActionHasExactlyOneEncoding` | The same in `SingleActionTest`, and `BundleTest` for slots | Equal |
| `OrdersTest.AChangeOfAnyByteOfAnEntryOrItsWitnessMakesTheOrderInvalid` | The same with `ButPadding` | Equal for each byte that execution reads. Changed padding must change the batch's digest |
| `Containment.KnownIssueX34*` | `LossThatAKeptMarkHidFallsOnItsOwnMarket` | Stricter: the bug is fixed |
| `Deficit.LossThatClosedInAPauseIsNoBadDebt` | `LossThatClosedInAPauseCostsThePausedMarketNothing` | Stricter. The old close at 117 must now be refused |
| `Cascade.BlocksGrowLinearlyWhilePricesKeepChanging` | `WorkGrowsLinearlyWhilePricesKeepChanging` | Stricter: it also counts valuations |
| `UsedIds.BatchedMergesEqualSingleMerges` | `AgreesWithASetAcrossTheEndsOfTheRange` | Equal. Its oracle is now a `std::set` |
| `ScriptedChain.DifferenceAfterABlockOfEarlierRules*` | `UpgradeAudit.RecomputesBothRulesAndFindsEachWrongOrMissingUpdate` | Stricter: a difference is a violation |
| `ClientWithoutUpdateChecks.SendsLittleWhileIdle*` | The same in `ClientTest` | Stricter: default options, the same limits |
| `ClientTest.AnIdleClientsUpdateChecksAskOnlyAThirdOfStake` | `UpdateChecksForAnAccountWithoutHeartbeats*` | Equal |
| `FaultyValidatorTest.AForgedMarketIsOutvoted`, `AForgedPriceIsOutvoted` | `HeartbeatTest.ForgedMarketsAreRejected` | It had only 2 forgers of 7, and one market. Restored as `*IsRejected`, with 7 of 22, and 120 markets |
| `AForgedMarketThatComesLateIsOutvoted` | `AForgedMarketThatComesLateIsRejected` | Equal |
| `OneValidatorAloneGivesNeitherTheMarketsNorTheAccount` | `OneValidatorAloneDoesNotGiveTheAccount`; `HeartbeatTest.OneValidatorProves*` | Equal: one validator now proves the markets |
| `KnownIssueC37AFirstReadFails*` | `KnownIssueC37AFirstReadOfManyOrders*`; `HeartbeatTest.AFirstReadSucceedsInAHalt*` | Stricter: the bug is partly fixed |
| `SlowLinkTest.KnownIssueC55*` | `AnOrderThatFollowsASlowReadExecutes` | Stricter: the bug is fixed |
| `SharedActivityTest.IdleClientsShareProbes*`, `EachClientStillProbes*` | `HeartbeatTest.AnIdleClientKeepsOneConnection*`; `ClientTest.SendsLittleWhileIdle*` | Clients no longer share probes, so the limit on frames is for each client |
| `SharedActivityTest.IdleClientsMoveToTheNewEpochKey`, `AllClientsReportAStall` | `HeartbeatTest.AnIdleClientMovesToTheNewEpochKey`, `AnIdleClientReportsAHalt*` | Equal |
| `SharedActivityTest.AllClientsLeaveASilentValidator*` | `HeartbeatTest.AnIdleClientLeavesASilentValidator*` | It had no order. Restored as `AnOrderToASilentValidatorIsPreconfirmedWithin100Ms` |
| `SharedActivityTest.AnOrderAfterAQuietPeriodNeedsNoProbe`, `AnOrderWhoseOutcomeIsOverdueCausesAProbe` | None | Restored as `HeartbeatTest.OnlyAnOrderWhoseOutcomeIsOverdueCausesAStatusRequest`. It counts requests only until the outcome, because an update now causes a request for the age |
| `sdk-faults`: "a lost order is dropped, but only on the word of…" | The same "without heartbeats"; "reads and a drop need no validator's unproven word" | Equal |
| `sdk-faulty-validator`: "K13: an update that is never pushed…" | "K13: an idle trader gets an update without any…" | Stricter: also without heartbeats |
| `sdk-fill-numbers`: "only an update of kind 2…" | "of the kinds 0 to 2…", and one for kind 3 | Equal |
| `sdk-held-promises`: "a dropped order keeps its held promise…", "…reports no promise before its round is open" | The same for the [second event](two-events.md) | Equal for `sequenced` |
| `sdk-protocol`: "the first signed action…"; `sdk-vectors`: "actions are committed…", "the SDK uses the addon…" | The same for bundles | Stricter: all ids, and the proofs |
| `sdk-reads`: "C39: a forged price…", "C42: one validator's markets…" | "C39: a forged copy…", "C42: …forged markets…"; "a forged price in a … is rejected" | Equal |
| `sdk-trading`: "a burst on N signing threads…" | "a burst on the … path…" | Equal: the threads are removed |
| `bridge_properties`: both properties | The same seeds, and two runs with a fee | Stricter |
| `oracle_feeder`: three known issues of V52 and V53 | The same scenarios | Stricter: the bugs are fixed |
| `terminal-one-validator`: "…and markets fails" | "…and one validator proves the markets and the balance" | Stricter |

## Tests that kept their names and lost a check

| Test | What was lost | Now |
|---|---|---|
| `IngressTest.PromisesNoOrderThatIsExpiredOrOfAnotherAccount` | It was vacuous: the other account's bundle had no proof, so the message was malformed | Both bundles are well formed, and the connection must stay open |
| `FaultyValidatorTest.AHaltWithOneValidatorLeftGivesTheLastConfirmedState` | That outdated markets are not returned | `HeartbeatTest.OutdatedMarketsAreNotReturnedInAHaltWithOneValidatorLeft` replays a valid proof that is 41 blocks old |
| The TypeScript SDK's reads by votes (K13, C5, C37, C39, C40) | They moved to `readAccountWithUsedIds`, so no test had `readAccount` list more orders than a heartbeat proves | `sdk-reads` reads 129 orders past a forged copy |

## What remains weaker

| Test, checker or promise | Reason |
|---|---|
| The exchange's promise checker | "A move closed a group that is solvent" now excuses a cross group whose equity is below its [kept profit](kept-profit.md). That is the documented rule, but it covers the open bug [X66](../bugs/x66-account-below-kept-profit-closes-at-spike.md), so no random scenario reports it. One directed test does |
| `tuvalo check` on a chain that began before version 4 | It does not check that deleveraging is timely, which used to fail `--strict` as inconclusive. The check of the fund has been restored |
| The priority of a pre-confirmation | `PriorityTest` and the tests of held promises now check `sequenced`. A program that still acts on the first event can be overtaken by an earlier leader's orders |
| A batch's padding | Any bytes pass, where a change of any byte used to invalidate an order. Only the digest covers them |
| A silent validator, with many clients in a process | One client is tested, where there were 20 |

## The promises

| Change | Judgment |
|---|---|
| Cancels of resting orders execute first, also within a client's stream | A [new rule](cancels-first.md) that the audit and the simulator check. It hides no bug |
| A faulty leader can "defer" a bundle to the next block | A wider limit. The promise that a final block carries what its leader promised is unchanged |
| "Pruned heights stay in the archives" | A new limit, with a new promise for the archives |
| P4's limit named only the list of more than 128 orders | It claimed too much. It again covers the used ids, and a validator that has restarted in the halt |

## Duplicated code

Of 28 pairs of similar lines, one was folded: the read in two `SlowLinkTest` tests. Three pair live code with `src/chain/frozen`, which must not follow it.
The others are declarations, imports, or a devnet's start with different options.

The reader ran only `client_test`, `ingress_test` and `sdk-reads.test.js`, and did not read most new tests, among them those of the bridge and of pruning.
