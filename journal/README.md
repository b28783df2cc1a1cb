# Journal

One file for each design decision or bug, with the options that were tried and their numbers. An entry describes the code
at the time of writing. `make format` generates this index.

## Decisions

- [Traders' reads of account history](decisions/account-reads.md)
- [One Merkle leaf per account and block, not per order](decisions/account-updates.md)
- [Finding a stealth address](decisions/address-index.md)
- [A checker that shares no code with the node](decisions/audit.md)
- [The audit of a chain that started before protocol version 4](decisions/audit-of-upgraded-chains.md)
- [The baseline](decisions/baseline.md)
- [Sixteen hashes at a time](decisions/batched-hashing.md)
- [Batch log: a short sync before each vote](decisions/batch-log.md)
- [A block age that cannot be too low](decisions/block-age.md)
- [What a block costs, with 21 validators](decisions/block-costs.md)
- [Block time when clocks are wrong](decisions/block-time.md)
- [The bridge contract](decisions/bridge-contract.md)
- [Holds: the bridge fails closed](decisions/bridge-holds.md)
- [Replacing the bridge contract](decisions/bridge-migration.md)
- [The bridge process](decisions/bridge-process.md)
- [The bridge trusts no single reply](decisions/bridge-trusts-no-single-reply.md)
- [Browser pages](decisions/browser-pages.md)
- [A browser reaches validators over Noise and WebSocket](decisions/browser-transport.md)
- [The build's time](decisions/build-time.md)
- [An independent check of bundles and heartbeats](decisions/bundles-and-heartbeats-check.md)
- [Bundles in the C++ SDK, the gateway and the load generator](decisions/bundles-in-the-cpp-sdk.md)
- [Execution by bundles, atomic bundles and compact updates](decisions/bundle-execution.md)
- [Bundles: padded at rest, unpadded between validators](decisions/bundle-format.md)
- [Review of the tests that changed with bundles and heartbeats](decisions/bundle-test-review.md)
- [Pre-confirming a burst](decisions/burst-latency.md)
- [What floods of reads and bulk work cost other traders](decisions/bystanders.md)
- [Cancels of resting orders execute first](decisions/cancels-first.md)
- [Catching up](decisions/catch-up.md)
- [Client failover](decisions/client-failover.md)
- [Checking the TypeScript SDK and the gateway under faults](decisions/client-fault-test.md)
- [One order and a burst through each client, against release 0.5.0](decisions/client-latency.md)
- [Remembering client order ids](decisions/client-order-ids.md)
- [Processor time on the trader's side](decisions/client-processor-time.md)
- [Health includes history](decisions/complete-history.md)
- [Congestion control: overload of the network, the disks or the core threads](decisions/congestion-control.md)
- [Where the documents contradicted the brief or each other](decisions/contradictions.md)
- [A validator's processor time per order](decisions/cost-per-order.md)
- [Distant, dead and resuming validators](decisions/degraded-committee.md)
- [Reused deposit ids and wrong attestations](decisions/deposit-corrections.md)
- [Ports of concurrent devnets](decisions/devnet-ports.md)
- [Direct promises](decisions/direct-promises.md)
- [Getting batches to 20 peers without saturating any link](decisions/dissemination.md)
- [Limits that were faults](decisions/documented-limits.md)
- [Proving that an order was dropped](decisions/drop-proofs.md)
- [Figures of releases 0.1.0 to 0.3.0](decisions/earlier-figures.md)
- [Opening an envelope in under a microsecond](decisions/envelope.md)
- [Epoch checkpoints](decisions/epoch-checkpoints.md)
- [The exchange's speed](decisions/exchange-speed.md)
- [Keeping the sequential part of execution small](decisions/execution-steps.md)
- [Failed validators at the peak, and 100 validators](decisions/failed-validators-at-the-peak.md)
- [Fee tiers, rebates and the venue's share](decisions/fee-tiers.md)
- [Figures from before bundles](decisions/figures-before-bundles.md)
- [Finality after direct promises](decisions/finality.md)
- [One flow controller](decisions/flow-control.md)
- [The price and extent of a forced close](decisions/forced-closes.md)
- [A table of multiples for each frequent key](decisions/frequent-keys.md)
- [Freezing protocol versions 1 to 3](decisions/frozen-rules.md)
- [Old rules leave the live code](decisions/frozen-versions.md)
- [A funding payment in a test of real processes](decisions/funding-in-a-process-test.md)
- [Fuzzing behind the decoders](decisions/fuzzing.md)
- [The gateway's state and latency](decisions/gateway.md)
- [What a bot concludes from the gateway's answers](decisions/gateway-answers.md)
- [A burst of 10,000 orders through the gateway](decisions/gateway-burst.md)
- [A safe retry after a power loss, without a disk wait](decisions/gateway-durability.md)
- [Where the gateway's added time goes](decisions/gateway-latency.md)
- [A gateway's lists of orders after a gap](decisions/gateway-lists-after-a-gap.md)
- [What a gateway's lists say about rows that it lacks](decisions/gateway-list-completeness.md)
- [One gateway for many accounts](decisions/gateway-many-accounts.md)
- [Candles, tickers and books for bot frameworks](decisions/gateway-market-data.md)
- [The gateway as a projection, in the simulator](decisions/gateway-projection.md)
- [The gateway's rewritten tests, read a second time](decisions/gateway-test-successors.md)
- [Heartbeats: results certify state and absence](decisions/heartbeats.md)
- [Checking histories](decisions/history-check.md)
- [History segments and pruning](decisions/history-segments.md)
- [Limits of the HTTP server, and name lookups](decisions/http-limits.md)
- [Huge pages for the state only](decisions/huge-pages.md)
- [Profit at a paused mark pays for no other loss](decisions/kept-profit.md)
- [Which batches a validator keeps and accepts](decisions/lane-retention.md)
- [Noticing a failed leader sooner](decisions/leader-detection.md)
- [Skipping a failed leader inside its own slot](decisions/leader-failure.md)
- [A static leader schedule, with suspicion in place of reputation](decisions/leader-schedule.md)
- [Leads from the tests of release 0.4.0](decisions/leads.md)
- [Our use of libraries and system calls, against their documentation](decisions/library-review.md)
- [Reconnect storms of 40,000 light clients](decisions/light-client-storms.md)
- [Attached orders, trailing stops and expiry](decisions/linked-orders.md)
- [Finding accounts under water](decisions/liquidation-discovery.md)
- [Pages: one validator proves open orders and used ids](decisions/list-pages.md)
- [A second reading of the tests that pages replaced](decisions/list-pages-test-review.md)
- [The load generator](decisions/load-generator.md)
- [Maker protection](decisions/maker-protection.md)
- [40,000 separate connections](decisions/many-connections.md)
- [Moving marks so that nobody goes bankrupt](decisions/mark-moves.md)
- [The cost of a message, a batch and a block](decisions/message-costs.md)
- [One history checker](decisions/one-history-checker.md)
- [One identity per validator](decisions/one-identity-per-validator.md)
- [One process per consensus key](decisions/one-process-per-key.md)
- [One reference model for the tests and the audit](decisions/one-reference-model.md)
- [One window in place of three limiters](decisions/one-window.md)
- [Padding a block's outputs](decisions/output-padding.md)
- [Overload: refuse early, and keep clients where they are](decisions/overload.md)
- [Packaging](decisions/packaging.md)
- [The trading page's tests, before and after it left the gateway](decisions/page-tests-after-the-gateway.md)
- [Resuming after a long partition](decisions/partitions.md)
- [One peer thread was the limit, not the links](decisions/peer-threads.md)
- [Orders pegged to the oracle](decisions/pegged-orders.md)
- [The predicted funding rate is not published](decisions/predicted-funding.md)
- [When price sources agree](decisions/price-agreement.md)
- [Promises through faults](decisions/promises-through-faults.md)
- [Evidence of a broken promise](decisions/promise-evidence.md)
- [Where a pre-confirmation's time went](decisions/promise-latency.md)
- [Protective orders](decisions/protective-orders.md)
- [Changing the protocol of a running chain](decisions/protocol-upgrades.md)
- [Starting new chains on protocol version 3](decisions/protocol-version-3.md)
- [The formats of protocol version 4, on paper](decisions/protocol-version-4-formats.md)
- [Numbers that showed order contents](decisions/public-numbers.md)
- [Replay evicted the batches of an unexecuted block](decisions/recovered-batches.md)
- [Resolving a broker's orders after an overload](decisions/recovery-at-scale.md)
- [Refusing unknown input](decisions/refusing-unknown-input.md)
- [The testers' scripts for the bugs of release 0.5.0, on protocol version 4](decisions/release-0.5.0-cases.md)
- [The testers' scripts on release 0.6.0](decisions/release-0.6.0-cases.md)
- [The promise check before release 0.6.0](decisions/release-0.6.0-check.md)
- [A newcomer's check before release 0.6.0](decisions/release-0.6.0-newcomer.md)
- [Signing again after a restart](decisions/restart-rule.md)
- [Result store: history without memory](decisions/result-store.md)
- [Safety file: telling a torn write from damage](decisions/safety-file.md)
- [Making the tests find a fork](decisions/searching-for-forks.md)
- [Independent tests and second readers of the fixes for protocol version 5](decisions/second-readers-of-the-version-5-fixes.md)
- [Unit and simulator tests get no randomness from the operating system](decisions/seeded-tests.md)
- [When an order is sequenced](decisions/sequenced-meaning.md)
- [Sharing verification without a feedback loop](decisions/shared-verification.md)
- [Slim orders: who gets an order's witness](decisions/slim-orders.md)
- [A block waited for the slowest of 21](decisions/slowest-validator.md)
- [Keeping slow hosts off the path](decisions/slow-hosts.md)
- [Transfers that take longer than a timeout](decisions/slow-transfers.md)
- [What snapshots and a returning validator cost the others](decisions/snapshot-writes.md)
- [What grows in a long run](decisions/soak.md)
- [Executing a block before it is final](decisions/speculative-execution.md)
- [A stale `ACCOUNT_UPDATE` under random faults](decisions/stale-account-update.md)
- [The stand-in proof and its calibration](decisions/stand-in-proof.md)
- [A statement that says how complete it is](decisions/statement-completeness.md)
- [Statements: finding and proving 10,000 trades among 50M outputs](decisions/statement-lookup.md)
- [Statements by range](decisions/statement-ranges.md)
- [Deriving stealth addresses](decisions/stealth-derivation.md)
- [Stopping at a fork](decisions/stopping-at-a-fork.md)
- [Keeping a trader's actions in order](decisions/streams.md)
- [Sub-accounts, transfers and the roles of keys](decisions/sub-accounts-and-transfers.md)
- [Order ids for programs that exit after one order](decisions/terminal-order-ids.md)
- [Thread priorities](decisions/thread-priorities.md)
- [Funding from the time-weighted premium](decisions/time-weighted-funding.md)
- [The TLS transport](decisions/tls-transport.md)
- [The trading page runs the SDK, and the gateway no longer serves it](decisions/trading-page-on-the-sdk.md)
- [Two events: preconfirmed and sequenced](decisions/two-events.md)
- [Two states instead of three](decisions/two-states.md)
- [Bundles in the TypeScript SDK](decisions/typescript-sdk-bundles.md)
- [Writing the TypeScript SDK from the documents](decisions/typescript-sdk-from-docs.md)
- [The TypeScript SDK's speed](decisions/typescript-sdk-speed.md)
- [The trading page never retries an order](decisions/unresolved-actions.md)
- [Account updates for hours](decisions/update-retention.md)
- [Checking the upgrade from release 0.4.0](decisions/upgrade-from-0.4.0.md)
- [Checking the upgrade from release 0.5.0](decisions/upgrade-from-0.5.0.md)
- [Changing the validator set without losing the quorum](decisions/validator-set-changes.md)
- [Curve arithmetic on eight values at once](decisions/vector-curve-arithmetic.md)
- [The last verdict of a block](decisions/verdict-latency.md)
- [Did the fixes of protocol version 4 cost speed?](decisions/version-4-speed-check.md)
- [Review of the tests that changed with protocol version 4](decisions/version-4-test-review.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [Simulate whole nodes, not only state machines](decisions/whole-node-simulation.md)
- [The successors of the limiters' tests](decisions/window-tests.md)
- [Withdrawal authorizations without another round of signatures](decisions/withdrawal-authorization.md)
- [Work and state in the exchange](decisions/work-and-collateral.md)

## Bugs

- [O11: A leader with a slow disk promised orders that expired below its block](bugs/O11-promise-expires-below-its-block.md)
- [O20: Rationing lasted 0.8 s longer than an overload](bugs/O20-overdraft-prolongs-rationing.md)
- [O21: Clients left the direct path after a pause of all validators](bugs/O21-pause-ends-the-direct-path.md)
- [A1: a replaced process signed again once its standby had stopped](bugs/a1-replaced-process-signs-again.md)
- [A2: a validator pruned into an archive that had lost all earlier history](bugs/a2-pruning-into-an-emptied-archive.md)
- [A3: `archive verify` did not check a segment's first epoch proof](bugs/a3-verify-skips-an-epoch-proof.md)
- [A4: segment requests delayed every other read of an observer](bugs/a4-segment-requests-delay-reads.md)
- [A5: two processes with one key both sign in a split network](bugs/a5-two-processes-sign-in-a-split.md)
- [A6: a height that no node holds stops pruning](bugs/a6-lost-height-stops-pruning.md)
- [A7: an archive inside a linked data directory was accepted](bugs/a7-archive-inside-linked-data-directory.md)
- [A8: `history --from` refused the statement's own times](bugs/a8-range-refuses-milliseconds.md)
- [A9: an unresponsive archive directory kept a validator from exiting](bugs/a9-unresponsive-directory-blocks-exit.md)
- [A12: the audit assumed the order of registration on another host](bugs/a12-audit-assumes-registration-order.md)
- [A13: retried registrations counted as another client's orders](bugs/a13-retried-registrations.md)
- [A14: replacing each disk lost the blocks that an archive lacked](bugs/a14-new-disk-skips-unarchived-heights.md)
- [A15: a new disk was healthy before it had the account updates](bugs/a15-healthy-before-account-updates.md)
- [A16: an observer that is the only archive never rebuilds its index](bugs/a16-index-rebuild-stalls-on-pruned-chain.md)
- [A17: an observer that was restored from a backup never finished its backfill](bugs/a17-restored-observer-never-completes.md)
- [A18: `archive verify` and `copy` exited with 0 for incomplete archives](bugs/a18-archive-commands-accept-incomplete-archives.md)
- [A19: after a backfill, an observer showed a paused market as trading](bugs/a19-markets-stay-wrong-after-backfill.md)
- [A20: a longer retention than the peers' kept `tuvalo status` degraded](bugs/a20-longer-retention-stays-degraded.md)
- [A21: a second user could not write to a shared archive directory](bugs/a21-shared-archive-has-one-writer.md)
- [A22: a standby exits although the old host is dead](bugs/a22-standby-exits-although-old-host-is-dead.md)
- [A23: archives that did not answer delayed a validator's exit](bugs/a23-silent-archive-delays-shutdown.md)
- [A24: a validator that joined a pruned chain kept `tuvalo status` degraded](bugs/a24-joiner-of-pruned-chain-stays-degraded.md)
- [A25: replacing each disk lost the heights below an archive's `first_height`](bugs/a25-new-disk-skips-heights-below-first-height.md)
- [A27: a validator that returns after its peers have pruned keeps `tuvalo status` degraded](bugs/a27-returning-validator-stays-degraded.md)
- [B1: stolen keys could take a deposit that was not final](bugs/b1-redirected-deposit-paid-before-finality.md)
- [B2: a reorganization of final blocks lost a deposit without an alarm](bugs/b2-replaced-final-deposit.md)
- [B3: a thief or an occasional error could postpone a lock past the payment](bugs/b3-errors-postpone-the-lock.md)
- [B4: refused transactions raised the tip to the maximum](bugs/b4-refusals-raise-the-fee.md)
- [B5: a transfer that the token had refused was never relayed again](bugs/b5-refused-transfer-not-retried.md)
- [B6: an EVM node with an old head raised a false alarm, or hid its lag](bugs/b6-old-evm-head.md)
- [B7: a bridge with an old and damaged file never became ready](bugs/b7-old-damaged-withdrawal-file.md)
- [B8: `contract deposit` exited with 1 although it had deposited](bugs/b8-deposit-exits-1-and-is-credited.md)
- [B9: 4,096 uncredited deposits hid the theft of later ones](bugs/b9-uncredited-page-hides-theft.md)
- [B10: an upgraded chain hid false deposits, and an old chain could not be connected](bugs/b10-chain-state-before-the-bridge.md)
- [B11: a bridge's port had no limit per client](bugs/b11-no-client-limit.md)
- [B12: one validator could suppress another's report](bugs/b12-copied-report.md)
- [B13: a validator that is cut off locks an honest chain's contract](bugs/b13-cut-off-validator-locks.md)
- [B14: a thief who stops or removes the honest validators avoids the lock](bugs/b14-stopped-validators-do-not-lock.md)
- [B15: `contract deploy` accepted deposit ids that the chain had used](bugs/b15-deployment-reuses-deposit-ids.md)
- [B16: a validator that was jailed while it was down raised a permanent alarm](bugs/b16-jailed-validator-locks.md)
- [B17: bridges that restarted while their validators were down could not hold](bugs/b17-restarted-bridges-cannot-hold.md)
- [B18: the bridge of a validator that had left held the contract forever once that validator stopped](bugs/b18-stopped-leaver-holds-forever.md)
- [B19: a forged set dictated the gas of every lock and hold](bugs/b19-forged-set-raises-the-gas-of-a-lock.md)
- [B20: a log of an orphaned block credited the wrong account](bugs/b20-orphaned-log-credited.md)
- [B21: an old head reset the timers of a lock](bugs/b21-old-head-resets-timers.md)
- [B22: a head 35 s old disabled the guard against false deposits](bugs/b22-lag-disables-deficit-guard.md)
- [B23: a transaction at the fee limit blocked the lock](bugs/b23-fee-cap-blocks-lock.md)
- [B24: a bridge replaced its operator's pending lock](bugs/b24-bridge-replaces-operators-lock.md)
- [B25: an outage of the EVM chain used up the dispute period](bugs/b25-outage-uses-up-dispute-period.md)
- [B26: short checkpoints stalled all withdrawals](bugs/b26-short-checkpoints-stall-withdrawals.md)
- [B27: `contract deposit` said that nothing was deposited when it was](bugs/b27-already-known-taken-for-refusal.md)
- [B28: a withdrawal to the contract's own address is never paid (open)](bugs/b28-withdrawal-to-the-contract.md)
- [B29: an EVM node that lagged by 12 s locked the contract](bugs/b29-lagging-node-locks-contract.md)
- [B30: a stopped validator's bridge locked again after a recovery](bugs/b30-stale-deficit-locks-after-recovery.md)
- [B31: a bridge whose directory was deleted held without end](bugs/b31-deleted-directory-holds.md)
- [B32: the bridge of a leaver that died before its epoch's end held without end](bugs/b32-leaver-holds-for-good.md)
- [B33: the loss of every bridge's directory ended withdrawals](bugs/b33-all-directories-lost.md)
- [B34: a bridge never caught up under a rate limit](bugs/b34-rate-limit-blinds-bridge.md)
- [B35: a batch above geth's fee cap stopped all payments](bugs/b35-batch-exceeds-fee-cap.md)
- [B36: a bridge never restarted on a node that prunes logs](bugs/b36-restart-needs-pruned-logs.md)
- [B37: a removed final deposit did not lock at once](bugs/b37-removed-deposit-does-not-lock.md)
- [B38: a leftover allowance blocked deposits of USDT](bugs/b38-leftover-allowance.md)
- [B39: an empty gas account showed in few status replies](bugs/b39-empty-gas-account-hidden.md)
- [B40: the log got the API key of `rpc_url`, and a reply's line breaks](bugs/b40-log-gets-api-key.md)
- [B41: three limits of the lock (open)](bugs/b41-limits-of-the-lock.md)
- [B42: a bridge whose validator was down denied a paid withdrawal](bugs/b42-stale-bridge-denies-withdrawal.md)
- [B43: `contract propose-recovery` proposed a retired key](bugs/b43-recovery-installs-retired-key.md)
- [B53: two deposits exited with 0 for one transaction](bugs/b53-two-deposits-share-one-transaction.md)
- [B54: retired keys of the old contract could freeze its successor](bugs/b54-retired-keys-freeze-successor.md)
- [B55: a first start read 64 headers for each page of logs, one at a time (partly fixed)](bugs/b55-first-start-reads-64-headers-per-page.md)
- [B56: a bridge without its EVM node denied a payment](bugs/b56-old-evm-head-denies-payment.md)
- [B57: after B33's loss, each later empty bridge holds the contract (open)](bugs/b57-empty-bridge-holds-after-earlier-loss.md)
- [C1: deliveredHeight ran ahead of the emitted updates](bugs/c1-delivered-height.md)
- [C2: a stop placed after a fill was not reduce-only](bugs/c2-stop-default.md)
- [C3: order cancel called an open order not open](bugs/c3-cancel-not-open.md)
- [C4: commands called a live chain stalled](bugs/c4-isolated-validator.md)
- [C5: a read went back before a reported height](bugs/c5-stale-read.md)
- [C6: TypeScript said live through a halt](bugs/c6-live-in-halt.md)
- [C7: the SDKs understated a block's age](bugs/c7-block-age.md)
- [C8: a lost order never ended after a key's renewal](bugs/c8-drop-after-renewal.md)
- [C9: one lagging validator made a valid key not authorized](bugs/c9-valid-key-refused.md)
- [C10: a TypeScript trader with a valid key closed](bugs/c10-renewal-closes-trader.md)
- [C11: a statement with withheld entries was proven complete](bugs/c11-false-completeness.md)
- [C12: readStatement missed an omitted fill](bugs/c12-statement-positions.md)
- [C13: a cancel exited with 1 and then cancelled its order](bugs/c13-cancel-blocks-id.md)
- [C14: key authorize exited with 1 and took effect](bugs/c14-key-command-in-halt.md)
- [C15: a staking command failed although its request executed](bugs/c15-failed-request-executes.md)
- [C16: a stop that filled in its own block was reported open](bugs/c16-fired-stop-report.md)
- [C17: a cancel-all of 9,000 orders reported none](bugs/c17-cancel-all-report.md)
- [C18: silent seeds kept both SDKs from connecting](bugs/c18-silent-seeds.md)
- [C19: a restarted feeder fed a frozen price](bugs/c19-frozen-price-after-restart.md)
- [C20: `tuvalo status` turned healthy once a dead validator was jailed](bugs/c20-status-omits-jailed-validator.md)
- [C21: a genesis with one market twice passed every check](bugs/c21-duplicate-market.md)
- [C22: `vote market` needed the tick and lot](bugs/c22-market-file-needs-omitted-keys.md)
- [C23: a wrong method got 404](bugs/c23-wrong-method.md)
- [C24: order modify called an open stop not open](bugs/c24-modify-waiting-stop.md)
- [C25: a URL in a descriptor stopped every default observer](bugs/c25-descriptor-address.md)
- [C26: devnet deposit repeated a refused request for 120 s](bugs/c26-devnet-deposit-refusal.md)
- [C27: one cut-off validator hid missed updates](bugs/c27-forgotten-gap.md)
- [C28: the SDKs abandoned missed updates that were arriving](bugs/c28-slow-link.md)
- [C29: a large account could not be read over a slow link](bugs/c29-slow-link-fails-read.md)
- [C30: waitUntilFinal(Infinity) timed out at once](bugs/c30-infinite-wait.md)
- [C31: deriveKeys gave another account than key restore](bugs/c31-derive-keys-passphrase.md)
- [C32: keygen --show failed without the offline key](bugs/c32-keygen-show.md)
- [C33: an overstated age extended orders' expiries](bugs/c33-loose-age-extends-expiry.md)
- [C34: commands called a partly connected chain stalled](bugs/c34-live-chain-called-stalled.md)
- [C35: a C++ wait without a time limit failed at once](bugs/c35-infinite-wait.md)
- [C36: a direct client whose first choice was down never connected](bugs/c36-direct-client-never-connects.md)
- [C37: no account could be read in a halt that left one validator ahead](bugs/c37-halt-with-unequal-heights.md)
- [C38: a statement failed on an honest observer that started from a checkpoint](bugs/c38-checkpoint-observer-accused.md)
- [C39: an idle gateway filled a 2 Mbit/s link with reads of the markets](bugs/c39-markets-polling-fills-link.md)
- [C40: a large account's read never ended on a slow link](bugs/c40-large-read-on-a-slow-link.md)
- [C41: a move to another validator made a stalled C++ client say live](bugs/c41-move-ends-a-stall.md)
- [C42: a late reply got forged market names and units accepted](bugs/c42-late-reply-forges-market-units.md)
- [C43: a client's orders got neither an outcome nor a drop](bugs/c43-orders-never-end.md)
- [C44: a distant client's orders all expired](bugs/c44-distant-orders-expire.md)
- [C45: a cancel-all without open orders exited with 3](bugs/c45-empty-cancel-all-exits-3.md)
- [C46: one validator could make every drop start a search for refusals](bugs/c46-one-validator-starts-searches.md)
- [C47: TypeScript reads timed out in a halt with silent validators](bugs/c47-typescript-read-awaits-a-primary.md)
- [C48: `tuvalo positions` called a paused market `trading`](bugs/c48-positions-show-genesis-state.md)
- [C50: a statement was "proven complete" without its early epochs](bugs/c50-state-file-hides-earlier-epochs.md)
- [C51: `withdrawal verify` exited with 1 and had spent the withdrawal](bugs/c51-verify-fails-and-spends.md)
- [C52: `evidence submit` exited with 1, and the validator was then slashed](bugs/c52-evidence-exits-1-and-slashes.md)
- [C53: the SDKs said `live` for seconds of a halt or partition](bugs/c53-live-in-a-second-halt.md)
- [C54: the SDKs could not connect to an old chain](bugs/c54-connect-timeout-on-an-old-chain.md)
- [C55: a cancel expired after a large read on a slow link](bugs/c55-order-expires-after-a-slow-read.md)
- [C56: misspelled fields and parameters were silently ignored](bugs/c56-unknown-fields-ignored.md)
- [C57: the example maker's dead-man switch cancelled a stop-loss after the program had exited](bugs/c57-switch-cancels-stop.md)
- [C58: the TypeScript SDK refused `undefined` fields, and accepted two ineffective requests](bugs/c58-undefined-and-ineffective-fields.md)
- [C59: a new TypeScript trader's read timed out in a halt](bugs/c59-first-read-in-a-halt-times-out.md)
- [C60: a validator could withhold the markets from a subscriber for ever](bugs/c60-withheld-markets-unnoticed.md)
- [C61: a first validator that never sends a heartbeat was kept](bugs/c61-first-validator-sends-no-heartbeat.md)
- [C62: a failed connect hid the only validator's answer](bugs/c62-connect-error-hides-the-height.md)
- [C63: a validator that replayed the chain slowly could hide updates without bound](bugs/c63-lagging-validator-hides-updates.md)
- [C64: a lagging validator disconnected a client that could reach no other](bugs/c64-only-reachable-validator-lags.md)
- [C65: late outcomes kept a client on a validator that refused every order](bugs/c65-late-outcomes-keep-a-refusing-validator.md)
- [C66: a large account's used ids included those of attached orders](bugs/c66-attached-ids-listed-as-used.md)
- [C67: a large bulk cancel made every block list the remaining orders](bugs/c67-deferred-cancel-lists-every-block.md)
- [C69: light clients kept moving after a halt had ended](bugs/c69-storm-after-a-halt.md)
- [C70: `tuvalo order cancel-all` printed late, and listed `null` orders](bugs/c70-cancel-all-waits-for-a-heartbeat.md)
- [C71: a false report of a lost quorum weakened the TypeScript SDK's check for a lag](bugs/c71-false-lost-quorum-suspends-lag-check.md)
- [C72: a light client stayed with an ingress that voided some of its promises](bugs/c72-ingress-voids-some-promises.md)
- [C77: the accept queue overflowed when the clients of dead validators moved](bugs/c77-accept-queue-overflows.md)
- [C78: a slow host with thousands of light clients made them all move](bugs/c78-a-slow-host-starts-a-storm.md)
- [C82: a leader's newest batch executed first in its block](bugs/c82-newest-batch-executes-first.md)
- [C83: the load generator ended while its clients fetched updates](bugs/c83-load-ends-before-recovery.md)
- [C84: after a halt, orders were reported as sequenced too early](bugs/c84-open-round-moves-back.md)
- [C85: a sequenced order waited behind a gap in its stream](bugs/c85-sequenced-behind-a-stream-gap.md)
- [C86: the example maker removed its switch after a refused cancel](bugs/c86-example-disarms-switch.md)
- [C87: a statement that starts late accepted omitted entries](bugs/c87-first-balance-unchecked.md)
- [C88: a lagging observer removed entries from a state file](bugs/c88-state-file-loses-entries.md)
- [C89: a queued order executed after the host was suspended](bugs/c89-queued-order-after-suspension.md)
- [C90 (partly open): one validator's silent name server blocked a failover](bugs/c90-silent-name-blocks-lookups.md)
- [C91: close() looped for ever once validators had left](bugs/c91-close-loops.md)
- [C92: a resumed client could not read in a halt](bugs/c92-resumed-read-in-halt.md)
- [C93: repeated synchronize calls starved each other](bugs/c93-synchronize-starves.md)
- [C94: relays and seeds rotated together](bugs/c94-relays-and-seeds-in-lockstep.md)
- [C95 (partly open): a read was older than the one before](bugs/c95-read-older-than-earlier-read.md)
- [C96: four errors misled or omitted a result](bugs/c96-misleading-errors.md)
- [C97: a plain run erased a state file's proof, and a disclosure omitted a market's units](bugs/c97-state-file-loses-proof.md)
- [C98: a revoked key's refusals were taken for pruning](bugs/c98-revocation-taken-for-pruning.md)
- [C99: a dependent action ran after a predecessor that was never sent](bugs/c99-dependent-action-after-unsent.md)
- [C100: an enum value out of range corrupted the C++ client](bugs/c100-invalid-enum-corrupts-client.md)
- [C101: a new TypeScript client read from before a saved order](bugs/c101-first-read-at-late-validator.md)
- [C102: a filled order was dropped after a second restart](bugs/c102-filled-order-dropped-after-restarts.md)
- [C103: timeouts were taken for pruning](bugs/c103-timeouts-taken-for-pruning.md)
- [C110: a TypeScript client proved no drop while every validator withheld its heartbeats](bugs/c110-no-drop-without-heartbeats.md)
- [C116: a `--from-epoch` state file failed at a checkpoint observer, with an error that blamed the observer](bugs/c116-state-file-at-checkpoint-observer.md)
- [D1: a debited withdrawal had no proof](bugs/d1-unprovable-withdrawal.md)
- [D2: history left with the old validator set](bugs/d2-history-lost-with-the-old-set.md)
- [D3: the backfill gave up while the only holder was down](bugs/d3-backfill-gave-up.md)
- [D4: a truncated index omitted fills](bugs/d4-truncated-index.md)
- [D5: a replaced body disk served other blocks' batches](bugs/d5-replaced-body-disk.md)
- [D6: a rolling restart lost witnesses](bugs/d6-lost-witnesses.md)
- [D7: a damaged epoch proof stayed damaged](bugs/d7-damaged-epoch-proof.md)
- [D8: a lost results file was repaired one read at a time](bugs/d8-lost-result-file.md)
- [D9: a killed validator joined the other branch](bugs/d9-fork-joined-after-a-kill.md)
- [D10: the steps after a fork left the chain halted](bugs/d10-halt-after-a-fork.md)
- [D11: a reachable quorum stayed halted](bugs/d11-second-snapshot-offer.md)
- [D12: readers used up the file descriptors](bugs/d12-open-file-limit.md)
- [D13: an observer aborted on a failed index write](bugs/d13-observer-abort.md)
- [D14: output options overwrote key files](bugs/d14-output-overwrites-key.md)
- [D15: a failed history erased its state file](bugs/d15-history-state-file.md)
- [D16: a restart forgot `conflicting_ids`](bugs/d16-forgotten-deposit-conflict.md)
- [D17: a validator that was catching up accepted a credited id](bugs/d17-deposit-while-catching-up.md)
- [D18: newcomers did not catch up at a low serving rate](bugs/d18-slow-newcomers.md)
- [D19: a validator pruned a running observer's bodies](bugs/d19-shared-body-directory.md)
- [D20: two lagging members kept a quorum halted](bugs/d20-two-lagging-validators.md)
- [D21: a repaired block record had no bodies](bugs/d21-repair-dropped-bodies.md)
- [D22: a validator with a stuck sync reported that it voted](bugs/d22-stuck-safety-sync.md)
- [D23: restoring a lost gap stopped while a member was down](bugs/d23-restore-stopped.md)
- [D24: a rollback emptied the deposit queue, and revived a retracted deposit](bugs/d24-deposit-queue-rollback.md)
- [D25: a repair evicted the newest bodies](bugs/d25-repair-evicted-new-bodies.md)
- [D26: a repeated JSON key lost a deposit](bugs/d26-repeated-json-key.md)
- [D27: a validator whose batch log was stuck reported that it voted](bugs/d27-stuck-log-sync.md)
- [D28: one account's searches and pushes counted against no share](bugs/d28-searches-and-pushes.md)
- [D29: the chain did not restart if every validator had the same damaged epoch proof](bugs/d29-epoch-proof-damaged-everywhere.md)
- [D30: an observer without its index served another chain's blocks](bugs/d30-observer-serves-other-chain.md)
- [D31: an observer reported damage after a block without outputs](bugs/d31-empty-record-called-damaged.md)
- [D32: after a power loss in a catch-up, a validator joined a shorter branch](bugs/d32-power-loss-in-catch-up-joins-fork.md)
- [D33: a running node that had lost a file of history stayed healthy](bugs/d33-lost-history-file-stays-healthy.md)
- [D34: A snapshot from before a result mismatch was stored after it](bugs/d34-snapshot-stored-after-mismatch.md)
- [D35: the upgrade steps asked for a feeder check that cannot pass](bugs/d35-feeder-check-fails-before-the-upgrade.md)
- [D36: the finalized height fell after a restart](bugs/d36-finalized-height-falls-after-restart.md)
- [D37: a corrupt inode stopped a validator that could recover](bugs/d37-corrupt-inode-stops-validator.md)
- [D38: the block of the reported finalized height got 404](bugs/d38-finalized-height-gets-404.md)
- [D39: a validator in a crash loop raised no alert](bugs/d39-crash-loop-raises-no-alert.md)
- [D40: the tarball's HTTPS fails outside Debian](bugs/d40-https-fails-outside-debian.md)
- [D41: an observer aborted on a validator's data directory](bugs/d41-observer-aborts-on-validator-directory.md)
- [D42: a kill or a power loss can still lower the finalized height](bugs/d42-kill-lowers-finalized-height.md)
- [D43: a corrupt inode under `results/` still stopped a validator](bugs/d43-corrupt-inode-of-result-file.md)
- [F1: the search for refusals flooded overloaded links](bugs/f1-refusal-search-floods-links.md)
- [F2: one abandoned proposal failed two more rounds](bugs/f2-abandoned-proposal-fails-later-rounds.md)
- [G1: A failed cancel cancelled the resent order](bugs/g1-failed-cancel-kills-retry.md)
- [G2: A restarted gateway served a cut-off validator's state](bugs/g2-restart-serves-stale-state.md)
- [G3: A gateway with a revoked key stayed live](bugs/g3-revoked-key-stays-live.md)
- [G4: An order that ended after a long outage lacked its fills](bugs/g4-outage-understates-fills.md)
- [G5: -4116 for an order that was never accepted](bugs/g5-unsent-order-is-duplicate.md)
- [G6: A filled order was NEW during the reload](bugs/g6-outage-shows-ended-order-open.md)
- [G7: A kill during the reload left a filled order open](bugs/g7-kill-during-reload.md)
- [G8: A restored backup gave old ids to other orders](bugs/g8-backup-reuses-order-ids.md)
- [G9: A generated client order id was lost with its record](bugs/g9-generated-name-is-lost.md)
- [G10: Trade ids restarted at 1 after the journal was deleted](bugs/g10-journal-reset-reuses-trade-ids.md)
- [G11: A fill in a new market had 10,000 times its value](bugs/g11-new-market-placeholder.md)
- [G12: An order executed after a change of leverage had timed out](bugs/g12-order-after-unsent-leverage.md)
- [G13: Paging `allOrders` by time skipped orders](bugs/g13-time-paging-skips-orders.md)
- [G14: Four lists ignored a `chainOrderId`](bugs/g14-lists-ignore-chain-order-id.md)
- [G15: A journal without its checkpoint was accepted](bugs/g15-missing-checkpoint.md)
- [G16: A queued order was in no list](bugs/g16-queued-order-is-unlisted.md)
- [G17: `ACCOUNT_UPDATE` used an old mark](bugs/g17-account-update-old-mark.md)
- [G18: A transfer of margin had no `ACCOUNT_UPDATE`](bugs/g18-margin-transfer-event.md)
- [G19: A cut-off validator made the gateway skip its outage guard](bugs/g19-stale-validator-skips-outage-guard.md)
- [G20: Fills during a new journal's first read had no order](bugs/g20-first-load-races-fills.md)
- [G21: A failed cancel of a stop had no `REJECTED` event](bugs/g21-failed-stop-cancel-event.md)
- [G22: A restart took back a candle](bugs/g22-restart-rewrites-candle.md)
- [G23: `fundingRate` lacked the hours before an observer's first block](bugs/g23-funding-backfill-partial-observer.md)
- [G24: A modify ignored options](bugs/g24-modify-ignores-options.md)
- [G25: A power loss made an acknowledged order look dropped](bugs/g25-queued-order-denied.md)
- [G26: A restart or an upgrade left fills unknown for good](bugs/g26-restart-abandons-recovery.md)
- [G27: A backup of a stopped gateway skipped the outage guard](bugs/g27-cold-backup-executes-twice.md)
- [G28: After a kill, a cancel ended a later order](bugs/g28-earlier-cancel-ends-later-order.md)
- [G30: ccxt read unknown quantities in lists as zero](bugs/g30-ccxt-reads-null-as-zero.md)
- [G31: An order that was modified and ended in a long outage had a wrong status](bugs/g31-recovery-guesses-status.md)
- [G32: A recovered trade of another client had no order](bugs/g32-recovered-trade-has-no-order.md)
- [G33: An `ACCOUNT_UPDATE` reported a transfer that nobody made](bugs/g33-margin-transfer-event.md)
- [G34: A stream could miss events just after it opened](bugs/g34-stream-handshake-loses-events.md)
- [G35: A restored gateway gave trades other ids](bugs/g35-restore-lowers-trade-ids.md)
- [G36: A filled order was denied by its `chainOrderId`](bugs/g36-chain-order-id-denied.md)
- [G37: A gateway that reconnected in a halt showed a filled order as open](bugs/g37-reconnect-in-halt.md)
- [G38: A retry could execute after a cancel of its name had failed](bugs/g38-unlisted-retry.md)
- [G39: A gateway that resumed from a pause showed a filled order as open](bugs/g39-paused-gateway-serves-old-state.md)
- [G40: A live gateway served an old mark as fresh](bugs/g40-old-mark-served-as-fresh.md)
- [G41: `availableBalance` counted collateral that a paused position holds](bugs/g41-available-balance-ignores-held-collateral.md)
- [G42: A gateway with at most a third of stake reachable did not start](bugs/g42-no-start-with-one-validator.md)
- [G43: A new journal gave a part of the history as the whole](bugs/g43-new-journal-omits-earlier-rows.md)
- [G44: The account's unrealized profit differed from the sum of its positions'](bugs/g44-unrealized-profit-ignores-funding.md)
- [G45: replies lack fields that NautilusTrader requires](bugs/g45-binance-fields.md)
- [G46: python-binance and Hummingbot need more than changed URLs](bugs/g46-binance-ping.md)
- [G47: ccxt's WebSocket methods failed with their documented options](bugs/g47-ccxt-websocket-options-refused.md)
- [G48: after a restart, an API key reached another account](bugs/g48-duplicate-account-wins-after-restart.md)
- [G49: a reused name gave its old API key the new account](bugs/g49-reused-name-keeps-api-key.md)
- [G50: two gateways could write one journal](bugs/g50-hosted-journal-has-no-lock.md)
- [G51: connections without an API key stopped accounts](bugs/g51-connections-stop-accounts.md)
- [G52: WebSocket clients that do not read could exhaust the gateway's memory](bugs/g52-websocket-queues-have-no-total.md)
- [G53: the gateway ignored misnamed key files without a message](bugs/g53-misnamed-key-files-ignored-silently.md)
- [G54: one client's subscriptions delayed every account](bugs/g54-subscriptions-have-no-total.md)
- [G60: an attached order that grew in an outage was reported as filled](bugs/g60-resized-attachment-reported-filled.md)
- [G61: a journal opened an archive that another copy of it had rewritten](bugs/g61-archive-of-another-journal.md)
- [G62: 5,000 accounts that trade needed 8 GB and 35,000 file descriptors](bugs/g62-traded-accounts-exhaust-memory.md)
- [G63: candles lacked prices, and a stream did not close the candle before a halt](bugs/g63-streamed-candles-are-partial.md)
- [G64: a crossed, unsorted or rescaled book was served](bugs/g64-reference-book-unchecked.md)
- [G65: an evicted order "did not exist"](bugs/g65-evicted-order-does-not-exist.md)
- [G66: a candle or a 24-hour ticker that lacked prices was served as whole](bugs/g66-sampled-candles.md)
- [G67: an attached order that had ended was said never to have existed](bugs/g67-ended-attachment-denied.md)
- [G70: a gateway served an observer's candles across a gap as complete](bugs/g70-observer-candles-across-a-gap.md)
- [G71: with very many accounts, a healthy disk could count as lagging](bugs/g71-minimum-shares-count-as-overload.md)
- [G72: a filled order was reported rejected, or an unused id stayed blocked](bugs/g72-filled-order-reported-rejected.md)
- [G73: an atomic batch cancelled an order that it did not name](bugs/g73-atomic-cancel-ends-another-order.md)
- [G74: a modify was sent in a halt, and executed after it](bugs/g74-modify-is-sent-in-halt.md)
- [G75: lists omitted rows with no error](bugs/g75-lists-omit-rows.md)
- [G76: cancelled orders stayed listed after the barrier](bugs/g76-cancelled-orders-stay-listed.md)
- [G77: an observer replaced the verified last price](bugs/g77-observer-replaces-last-price.md)
- [G78: four fields were wrong](bugs/g78-wrong-order-fields.md)
- [G79: a reload failed after a full disk](bugs/g79-reload-fails-after-full-disk.md)
- [G80: after validators moved, a gateway lost its candles and could not restart](bugs/g80-gateway-keeps-old-addresses.md)
- [G81: a valid key was refused, a conflicting id was not, and a quota had the wrong code](bugs/g81-wrong-refusals.md)
- [G82: a filled sell was reported as a filled buy](bugs/g82-unknown-order-keeps-wrong-terms.md)
- [G83: an acknowledged order that filled was reported dropped](bugs/g83-filled-order-dropped-after-second-restart.md)
- [G90: orders that another client ended stay in the gateway's lists for a few blocks](bugs/g90-ended-orders-listed-as-open.md)
- [G95: a stop that began and fired in a gap is listed with terms that it never had](bugs/g95-fired-stop-of-a-gap-has-wrong-terms.md)
- [K1: an order was dropped although its leader kept the promise](bugs/k1-stream-wait.md)
- [K2: A long outage lost trades and invented prices](bugs/k2-outage-loses-trades.md)
- [K3: Orders stayed unknown in the gateway](bugs/k3-gateway-unknown-orders.md)
- [K4: a resent order with a hashed or random id executed twice](bugs/k4-hashed-ids-forgotten.md)
- [K5: One damaged record dropped the rest of its file](bugs/k5-damaged-journal-record.md)
- [K6: A power loss forgot acknowledged orders](bugs/k6-power-loss-forgets-orders.md)
- [K7: a damaged deposit queue became an empty one](bugs/k7-damaged-deposit-queue.md)
- [K8: unwritten pages counted as stored](bugs/k8-failed-sync.md)
- [K9: a live validator once lacked 7 heights](bugs/k9-seven-missing-heights.md)
- [K10: a statement could lack its newest entries](bugs/k10-newest-entries.md)
- [K11: an observer never fetched a missing body again](bugs/k11-missing-bodies.md)
- [K12: ages across a suspension or a restart in a halt](bugs/k12-age-after-suspension.md)
- [K13: one validator decided a read, and could withhold a fill](bugs/k13-unproven-reads.md)
- [K14: an unregistered account's refusal was reported as a drop](bugs/k14-unregistered-refusal.md)
- [K15: a peer could pass a version 1 update off as padding](bugs/k15-version-1-padding.md)
- [K16: losing 29% of stake stopped blocks (not reproduced)](bugs/k16-losing-29-percent-of-stake.md)
- [K17: blocks once never resumed after a join](bugs/k17-halt-after-a-join.md)
- [K18: slow links stopped blocks (partly open)](bugs/k18-slow-links-stop-blocks.md)
- [K19: overload with many connections left orders unresolved](bugs/k19-overload-with-many-connections.md)
- [K20: one trader can delay a block for everyone (open in part)](bugs/k20-one-order-stalls-execution.md)
- [K21: orders were refused below capacity (partly open)](bugs/k21-refusals-below-capacity.md)
- [K22: a lost gap kept a restarted validator unhealthy](bugs/k22-lost-gap-after-a-restart.md)
- [K23: a validator that had left lacked its last epoch](bugs/k23-last-epoch.md)
- [K24: four limits of the network code](bugs/k24-network-library-limits.md)
- [K25: The API secret could stay in the data directory](bugs/k25-secret-in-data-directory.md)
- [K26: offences that escaped slashing](bugs/k26-offences-escape-slashing.md)
- [K27: a retracted deposit attestation could be replayed](bugs/k27-retracted-attestation-replayed.md)
- [K28 (partly open): SDKs trusted a departed validator set for two epochs](bugs/k28-departed-set.md)
- [K29: what padding still shows (partly open)](bugs/k29-padding-leaks.md)
- [K30: state and rights outlive the deposit that paid for them (open in part)](bugs/k30-exchange-state-outlives-deposit.md)
- [K31: a faulty lane fails honest leaders' rounds (partly open)](bugs/k31-faulty-lane-fails-rounds.md)
- [K32: `tls.key` alone got epoch secrets, and the operator token travelled in clear](bugs/k32-tls-key-gets-secrets.md)
- [K33: a surge refuses accounts that are far below their share](bugs/k33-surge-refuses-quiet-accounts.md)
- [K34: four times the capacity of execution stopped all admission](bugs/k34-execution-overload-refuses-cancels.md)
- [K35: a validator whose lane no block took rationed its clients for good](bugs/k35-excluded-lane-refuses-orders.md)
- [K36: one lane escaped the pressure on full links, and slowed every block](bugs/k36-one-lane-escapes-pressure.md)
- [K37, K38: faults that prolong the pressure (K37 is open)](bugs/k37-k38-faults-prolong-pressure.md)
- [K40: a power loss of a third of stake stopped results for up to 240 ms](bugs/k40-gap-after-a-power-loss.md)
- [K42: a stuck lane accused its honest clients](bugs/k42-stuck-lane-accuses-clients.md)
- [K43: orders expired while one block executed](bugs/k43-slow-block-expires-orders.md)
- [K44: pre-confirmed orders had no outcome when a load ended (open, not reproduced)](bugs/k44-orders-without-an-outcome-once.md)
- [K45: a halt never ends over a slow link](bugs/k45-halt-never-ends-on-slow-link.md)
- [K46: a snapshot never arrives over a slow link](bugs/k46-slow-link-never-downloads-snapshot.md)
- [K47: the backfill never ends over a slow link](bugs/k47-slow-link-never-backfills.md)
- [K48: an observer never catches up over a slow link](bugs/k48-observer-never-catches-up.md)
- [K49: pressure outlasts the halt that caused it](bugs/k49-pressure-outlasts-halt.md)
- [K50: a paused validator understated its block's age](bugs/k50-age-too-low-after-pause.md)
- [K51: slow disks under a quarter of stake slowed the whole chain (open)](bugs/k51-slow-disks-lower-the-block-rate.md)
- [K52: an invalid signature delays finality by a copy of the state (open)](bugs/k52-rollback-copies-the-state.md)
- [K53: one taker's large orders get other traders refused (open)](bugs/k53-windows-count-orders-not-work.md)
- [K54: an observer with verify_proofs stops 150 ms from the validators](bugs/k54-verifying-observer-stops-at-distance.md)
- [K55: a distant bootstrap_url never fills a lost gap](bugs/k55-distant-bootstrap-url.md)
- [K56: a distant observer calls a live chain stalled](bugs/k56-distant-observer-reports-halts.md)
- [K57: a longer path with jitter causes lasting refusals (open)](bugs/k57-jitter-hides-a-longer-path.md)
- [K65: a snapshot is replaced before its download ends](bugs/k65-snapshot-replaced-during-download.md)
- [K66: epoch proofs are requested again with every status](bugs/k66-epoch-proofs-requested-with-every-status.md)
- [K67: after a pause, a lost request for a block is repeated only after half of the pause](bugs/k67-block-fetch-waits-after-pause.md)
- [K68: consensus fills a slow link with copies of blocks](bugs/k68-block-fetches-fill-slow-link.md)
- [K70: one lagging upstream kept an observer on a slow link behind for ever](bugs/k70-lagging-upstream-keeps-observer-behind.md)
- [K76: a leader proposed a dead lane's last batch, whose witnesses nobody had](bugs/k76-dead-lane-proposed-on-trust.md)
- [K77: a validator that did not sign yet penalized an honest leader](bugs/k77-restarted-validator-penalizes-leader.md)
- [L1: byte rates near zero were accepted](bugs/l1-byte-rates-starve-the-node.md)
- [L2: `tuvalo check` refused histories of release 0.1.0](bugs/l2-first-history-format.md)
- [L3: a gateway order of release 0.3.0 executed twice](bugs/l3-counter-ids-execute-twice.md)
- [L4: a position could open on a stale mark](bugs/l4-position-opens-on-a-stale-mark.md)
- [O1: a pre-confirmed cancel lost to an order sent after the pre-confirmation](bugs/o1-cancel-loses-to-earlier-leader.md)
- [O2: a delay of 1 s on every link stopped blocks](bugs/o2-long-delay-stops-blocks.md)
- [O3: deferred orders lost their order of arrival after a failed round](bugs/o3-deferred-orders-lose-their-ranks.md)
- [O4: unread replies took four times their limit](bugs/o4-unread-replies-exceed-limit.md)
- [O5: an action behind a lost one was late, and could expire while it waited](bugs/o5-wait-behind-a-lost-action.md)
- [O6: the slow-link limit never ended on distant validators](bugs/o6-slow-link-limit-never-ends.md)
- [O7: the slow-link limit never ended with validators in two regions](bugs/o7-slow-link-limit-across-regions.md)
- [O8: overlapping dials kept a halt going after its cause had ended](bugs/o8-redials-prolong-a-halt.md)
- [O9: expired orders waited for a reply that was lost](bugs/o9-search-awaits-a-lost-reply.md)
- [O10: a change of stakes stopped verification, and the chain halted](bugs/o10-new-stakes-stop-verification.md)
- [O12: clients stayed with a validator whose disk had stalled](bugs/o12-stalled-disk-keeps-clients.md)
- [O23: the packages lack the contract, and their program finds no page](bugs/o23-package-lacks-the-contract.md)
- [S1: a client with no account locked every trader out](bugs/s1-login-pool.md)
- [S2: a revoked key stayed logged in](bugs/s2-revoked-login.md)
- [S3: a stolen key got its own revocation refused](bugs/s3-revocation-quota.md)
- [S4: output counts showed when a dead-man switch fired](bugs/s4-output-counts-show-triggers.md)
- [S5: the operator port buffered bodies without a token](bugs/s5-operator-port-buffers-bodies.md)
- [S6: one account's waiting reads crowded out the others](bugs/s6-waiting-reads.md)
- [S7: the feeder logged a source's API key](bugs/s7-feeder-logs-url.md)
- [S8: a viewer key that others could read was accepted](bugs/s8-viewer-key-mode.md)
- [S9: a dotted TOML key crashed disclosure verify](bugs/s9-dotted-toml-key.md)
- [S10: one HTTP reply takes gigabytes](bugs/s10-reply-exhausts-memory.md)
- [S11: a small segment exhausted a validator's memory](bugs/s11-segment-exhausts-memory.md)
- [S12: one seed's frame exhausted a client's memory](bugs/s12-decoded-frame-exhausts-memory.md)
- [S13: a proof of completeness showed the observer the reader's addresses](bugs/s13-proof-start-shows-last-entry.md)
- [S14: the public order count shows the side of some orders](bugs/s14-order-count-shows-side.md)
- [S15: a delegated key locked out the account key](bugs/s15-delegated-key-locks-out-account-key.md)
- [S16: a client with no key blocked votes, status and statements](bugs/s16-keyless-client-blocks-votes.md)
- [S17: requests without a key delayed a signed cancel by 20 s](bugs/s17-keyless-requests-delay-cancel.md)
- [S18: a maker's fee showed that its counterparty was being liquidated](bugs/s18-maker-learns-of-liquidation.md)
- [S19: counts showed the number of traders, an action's kind and bundle counts (partly open)](bugs/s19-counts-show-traders-and-kinds.md)
- [T1: the simulator judged only the promises that an SDK reported](bugs/t1-simulator-promises.md)
- [T2: `tuvalo check` could not see K1](bugs/t2-audit-promises.md)
- [T3: scenarios that had found failures were in no test](bugs/t3-lost-scenarios.md)
- [T4: exceptions that were added to the simulator's checks after failing runs](bugs/t4-simulator-exceptions.md)
- [T5: the withholding tests left the default configuration, and lost a timing](bugs/t5-withholding-tests.md)
- [T6: the restart model had no lying validator](bugs/t6-lying-validator.md)
- [T7: the link tests had been narrowed](bugs/t7-link-tests.md)
- [T8: the audit could pass a wrong result](bugs/t8-audit-gaps.md)
- [T9: tests that needed a fixed port to be free](bugs/t9-fixed-ports.md)
- [T10: a poll failed on a node that did not listen yet](bugs/t10-poll-before-listen.md)
- [T11: a test counted random samples as the account's buckets](bugs/t11-sampled-buckets-counted.md)
- [T12: the session cache's concurrency test could see no hit](bugs/t12-session-cache-hits.md)
- [T13: tests failed if a full hour passed during them](bugs/t13-funding-during-a-test.md)
- [T14: a recovery test applied the restart rule of a moving chain to a halted one](bugs/t14-vote-in-a-halt.md)
- [T15: the test of A5 sampled a state that lasts one second](bugs/t15-transient-voting-status.md)
- [T16: the slashing test raced with the end of the epoch](bugs/t16-offender-signed-the-absence.md)
- [T17: a planted violation lay in blocks that the audit could not check](bugs/t17-planted-violation-without-witnesses.md)
- [T18: a validator had answered the probe before the test silenced it](bugs/t18-probe-before-the-silence.md)
- [T19: no check stated what a trader is guaranteed](bugs/t19-no-check-of-what-a-trader-is-owed.md)
- [V1: no drop proofs after a consensus key rotation](bugs/v1-drop-proofs-after-key-rotation.md)
- [V2: late votes locked governance](bugs/v2-late-votes-lock-governance.md)
- [V3: a market vote undid a passed change](bugs/v3-market-vote-reverts-change.md)
- [V4: overlapping parameter votes split](bugs/v4-parameter-votes-split.md)
- [V5: an older proposal undid a newer one](bugs/v5-older-proposal-undoes-newer.md)
- [V6: a delisting ended a pause](bugs/v6-delisting-lifts-pause.md)
- [V7: a validator claimed another's retired consensus key](bugs/v7-claimed-consensus-key.md)
- [V8: an increase took a validator past a third](bugs/v8-stake-cap-at-one-boundary.md)
- [V9: TLS rotations in one epoch halted the chain](bugs/v9-waiting-tls-rotation-halts-chain.md)
- [V10: a cut-off validator counted as ready](bugs/v10-presence-survives-rotation.md)
- [V11: a jailed node said that it was active](bugs/v11-jailed-node-reports-active.md)
- [V12: TLS rotations locked out clients that start from the genesis](bugs/v12-tls-rotation-locks-out-clients.md)
- [V13: a TLS rotation silently disconnected verifiers](bugs/v13-tls-rotation-disconnects-verifiers.md)
- [V14: a minority of fast clocks stepped block time at a restart](bugs/v14-minority-clocks-step-at-restart.md)
- [V15: a retired consensus key can still get its validator slashed (open)](bugs/v15-retired-key-still-slashes.md)
- [V16: a vanished firm degraded `tuvalo status` for good](bugs/v16-vanished-firm-degrades-status.md)
- [V17: the steps of a consensus key rotation could halt the chain](bugs/v17-consensus-rotation-steps-halt.md)
- [V18: resuming a market settled it at the mark that its pause had kept](bugs/v18-resume-settles-at-kept-mark.md)
- [V19: votes that became a quorum at a boundary did not pass](bugs/v19-quorum-after-set-change.md)
- [V20: some late votes failed, or opened another proposal](bugs/v20-late-vote-fails-or-opens.md)
- [V21: a validator that missed TLS key requests refused the peers that had switched](bugs/v21-early-tls-switch-halts-chain.md)
- [V22: a firm's own node never showed its TLS rotation as in force](bugs/v22-own-node-hides-tls-rotation.md)
- [V23: a TLS rotation and one crash halted the chain](bugs/v23-tls-rotation-and-crash-halt-chain.md)
- [V24: stake was released within a raised evidence window](bugs/v24-raised-window-outlasts-unbonding.md)
- [V25: a copied data directory signed with the retained key](bugs/v25-retained-key-signs-twice.md)
- [V26: the recount passed a proposal that its voters had replaced](bugs/v26-recount-passes-superseded-proposal.md)
- [V27: two validators with retired TLS keys could not connect](bugs/v27-late-tls-switches-halt-chain.md)
- [V28: the recount passed a mistyped proposal that was newer than the correct one](bugs/v28-newer-typo-still-passes.md)
- [V29: a second TLS key change disconnected a node that had not switched](bugs/v29-second-tls-key-change.md)
- [V30: `resume` did not retract a vote to delist or settle](bugs/v30-resume-retracts-no-closure.md)
- [V31: a slashed validator's open votes still counted](bugs/v31-slashed-validator-keeps-votes.md)
- [V32: admission votes outlasted their candidate](bugs/v32-admission-votes-outlast-candidate.md)
- [V33: a validator could publish the address 0.0.0.0](bugs/v33-wildcard-address.md)
- [V34: the feeder fed a frozen price after a suspension](bugs/v34-feeder-clock-stops.md)
- [V35: a TLS rotation stopped the firm's price feed](bugs/v35-late-tls-restart-stops-feeder.md)
- [V36: readers of public history stopped the price feed](bugs/v36-history-readers-stop-feeder.md)
- [V37: `use-retained-key` was ignored if root had created it](bugs/v37-consent-file-of-another-user.md)
- [V38: `tuvalo status` called an old validator set healthy](bugs/v38-status-of-an-old-set.md)
- [V39: a market that was paused under version 2 settled at its wrong mark under version 3](bugs/v39-settlement-ignores-version-2-pause.md)
- [V40: votes of version 2 outlived a correction under version 3](bugs/v40-version-2-votes-outlive-correction.md)
- [V41: two price sources with one URL were never found frozen](bugs/v41-sources-share-freshness.md)
- [V42: a partial partition stopped prices and deposits while blocks went on](bugs/v42-partial-partition-stops-prices.md)
- [V43: votes to resume from before a settlement passed cancelled it](bugs/v43-old-resume-cancels-settlement.md)
- [V44: a frozen first price was fed if its timestamp lay in the future](bugs/v44-feeder-trusts-future-timestamp.md)
- [V45: a member that named others' retired TLS keys halted the chain](bugs/v45-claimed-retired-tls-keys.md)
- [V46: one wrong price source of three emptied a trader's account](bugs/v46-feeder-averages-conflicting-sources.md)
- [V47: a market got the next symbol's price](bugs/v47-feeder-reads-price-by-row.md)
- [V48: the feeder ignored exponents and rate limits](bugs/v48-feeder-ignores-exponent-and-rate-limit.md)
- [V49: one wrong source took a price back to a frozen source's value](bugs/v49-wrong-source-joins-frozen-one.md)
- [V50: each start of the feeder sent a request into a ban](bugs/v50-feeder-restart-ends-rate-limit.md)
- [V51: the feeder took `kPEPE` and `1MBABYDOGEUSDT` for the price of one coin](bugs/v51-feeder-misses-unit-prefixes.md)
- [V52: two frozen sources outvoted a live one for up to 60 s](bugs/v52-frozen-sources-outvote-live-one.md)
- [V53: the feeder ignored `Retry-After` if the body of a 429 was oversized or stalled](bugs/v53-unread-body-discards-retry-after.md)
- [V60: `tuvalo status` counted one node for two validators](bugs/v60-status-counts-another-node.md)
- [V61: two sources that froze in a spike outvoted the one that returned from it](bugs/v61-frozen-spike-outvotes-returning-source.md)
- [V62: the HTTP client took a reply with status 103 for the final one](bugs/v62-informational-reply-taken-as-final.md)
- [V63: a burst of idle connections got a prompt client refused](bugs/v63-accept-batch-fills-the-connection-table.md)
- [V64: two validators that dialled each other at once lost both connections](bugs/v64-simultaneous-dials-lose-both.md)
- [V65: one unstable source vetoed any number of right ones](bugs/v65-unstable-source-vetoes-majority.md)
- [V66: one source with huge timestamps stalled the feeder](bugs/v66-huge-timestamp-stalls-feeder.md)
- [V67: a version started on a dead validator's report, and the chain halted](bugs/v67-upgrade-counts-dead-supporter.md)
- [V68: validators that had not moved to their new addresses halted the chain](bugs/v68-unmoved-validators-halt-chain.md)
- [V69: unbonding took an epoch more than documented](bugs/v69-unbonding-takes-extra-epoch.md)
- [V70: a validator on an empty disk acknowledged the next key, and the chain halted for good](bugs/v70-empty-disk-acknowledges-epoch-key.md)
- [V75: a retired consensus key got the secret of its successor's first epoch](bugs/v75-retired-key-gets-next-secret.md)
- [V76: with a bridge, each unbond delayed all earlier ones](bugs/v76-later-unbond-delays-earlier-one.md)
- [V77: the first fix of V65 let two frozen sources outvote a live one again](bugs/v77-frozen-sources-outvote-again.md)
- [V78: a supporter that returned on the old release started the next version](bugs/v78-returning-supporter-runs-old-release.md)
- [W1: The ticket executed a resent order twice](bugs/w1-ticket-repeats-order.md)
- [W2: The error of a repeated request was shown as a refusal](bugs/w2-browser-repeats-request.md)
- [W3: An unresolved id swallowed a later order](bugs/w3-unresolved-id-swallows-order.md)
- [W4: An order without an outcome was listed as open](bugs/w4-pending-order-shown-open.md)
- [W5: A partial close looked unfilled, and its retry went short](bugs/w5-partial-close.md)
- [W6: the trading page misreported a gateway that restarted in a halt](bugs/w6-gateway-restarted-in-a-halt.md)
- [W7: The ticket and recent orders were stale or unclear](bugs/w7-ticket-and-recent-orders.md)
- [W8: a paused upstream showed as a halt](bugs/w8-paused-upstream.md)
- [W9: the explorer's rates and statuses spanned a halt](bugs/w9-rates-across-a-halt.md)
- [W10: an observer restarted in a halt said "Catching up"](bugs/w10-restart-in-a-halt.md)
- [W11: the explorer showed a small validator as dead, and no jailed one](bugs/w11-small-and-jailed-validators.md)
- [W12: the explorer answered a link or search with another block](bugs/w12-links-and-taps.md)
- [W13: the explorer showed an old price, and an old chain's blocks](bugs/w13-old-prices-and-blocks.md)
- [W20: The page took an earlier order for the outcome of a later one](bugs/w20-earlier-order-shown-as-outcome.md)
- [W21: A reduce-only order was confirmed by an earlier plain one](bugs/w21-retry-with-other-options.md)
- [W22: The page said "No open orders" although it had not read them](bugs/w22-unread-orders-shown-as-none.md)
- [W23: A retry after a reload bought twice](bugs/w23-reload-changes-the-retry.md)
- [W24: A deliberate equal order was not sent](bugs/w24-equal-order-is-not-sent.md)
- [W25: A cancel lost its notice on a reload](bugs/w25-cancel-notice-lost-on-reload.md)
- [W26: A deposit that never happened was shown as credited](bugs/w26-credit-goes-to-dropped-deposit.md)
- [W27: The page withdrew to the token's own contract](bugs/w27-withdrawal-to-the-token.md)
- [W28: The page hid a held or locked bridge, and kept one bridge's word for the fee](bugs/w28-bridge-state-not-shown.md)
- [W29: A withdrawal could not be redeemed from another browser](bugs/w29-withdrawal-lost-with-storage.md)
- [W30: An order had wrong fill totals after skipped updates](bugs/w30-fills-after-skipped-updates.md)
- [W31: A damaged record locked the trader out, and a failed write had no explanation](bugs/w31-damaged-record.md)
- [W32: Saving a trade-only key overwrote the saved phrase](bugs/w32-trade-key-replaces-saved-secret.md)
- [W35: a double click on the trading page cancelled a second order](bugs/w35-double-click-cancels-twice.md)
- [W36: Sign out left the account open in other tabs](bugs/w36-sign-out-leaves-other-tabs.md)
- [W37: the trading page said nothing of a liquidation](bugs/w37-liquidation-is-not-shown.md)
- [W38: a second press after a partial close sold the whole size again](bugs/w38-partial-close-repeats-whole-size.md)
- [W39: two taps on Cancel cancelled two orders](bugs/w39-two-taps-cancel-two-orders.md)
- [W40: the page followed the wallet's account silently, and prompted the wrong wallet](bugs/w40-wallet-changes-silently.md)
- [W41: the progress of deposits and withdrawals was guessed](bugs/w41-transfer-progress-is-guessed.md)
- [W42: the page showed a wrong size, reason and market, and no fee](bugs/w42-page-shows-wrong-details.md)
- [W43: the page showed libraries' messages, and left states unnamed](bugs/w43-page-uses-unclear-words.md)
- [W44: a reload after an upgrade ran the old script](bugs/w44-reload-runs-old-script.md)
- [W50: a revoked key got the notice of pruned updates](bugs/w50-revoked-key-gets-pruning-notice.md)
- [W51: a wallet's error stopped the progress of withdrawals](bugs/w51-wallet-error-blames-bridges.md)
- [W52: Redeem disappeared when the bridges stopped](bugs/w52-redeem-disappears-without-bridges.md)
- [W53: a deposit that was confirmed after a reload vanished](bugs/w53-confirmed-deposit-vanishes.md)
- [X1: a price gap in two markets killed every validator](bugs/x1-overdrawn-budget.md)
- [X2: the insurance fund went negative, and no later snapshot loaded](bugs/x2-negative-fund.md)
- [X2: snapshots that could not be loaded replaced those that could](bugs/x2-unloadable-snapshots.md)
- [X3: profit that nobody could pay was withdrawn in the block of a gap](bugs/x3-withdrawal-before-deleveraging.md)
- [X4: a winner passed its position to a thin account before deleveraging](bugs/x4-position-evades-deleveraging.md)
- [X5: a paused market's wrong price liquidated through cross margin](bugs/x5-paused-mark-liquidates.md)
- [X6: a short withdrew the profit of a paused market's wrong price](bugs/x6-paused-profit-withdrawn.md)
- [X7: a paused market's wrong price backed trades elsewhere](bugs/x7-paused-profit-backs-trades.md)
- [X8: a paused market charged funding on its wrong price](bugs/x8-paused-funding.md)
- [X9: a fill moved an isolated position's loss to the cross balance](bugs/x9-isolated-loss-charges-cross.md)
- [X10: settling one market liquidated a solvent account in another](bugs/x10-settlement-liquidates-other-market.md)
- [X11: a position of 10 USD set the funding rate](bugs/x11-funding-counts-unfillable-depth.md)
- [X12: an id of a counter filled twice](bugs/x12-client-order-id-reused.md)
- [X13: a stall lost the order of arrival](bugs/x13-ranks-in-a-stall.md)
- [X14: quotes were refused far below the quota](bugs/x14-work-estimate.md)
- [X15: a second cancel did not block its id for 40 blocks](bugs/x15-repeated-cancel.md)
- [X16: a transfer to isolated margin evaded auto-deleveraging](bugs/x16-isolated-transfer-evades-deleveraging.md)
- [X17: one-lot orders kept a liquidation from ending](bugs/x17-one-lot-orders-stall-liquidation.md)
- [X18: one account's withdrawals of 1 USD got everyone else's refused](bugs/x18-withdrawal-queue-monopoly.md)
- [X19: a gap in one market emptied a trader of another](bugs/x19-gap-deleverages-unmoved-market.md)
- [X20: a paused position hid a bankrupt account's deficit](bugs/x20-paused-position-hides-deficit.md)
- [X21: many deposits to one unregistered account stalled execution](bugs/x21-held-deposits-stall-execution.md)
- [X22: a resent order split the validators' results after a restart](bugs/x22-id-buffer-splits-results.md)
- [X23: a pause kept a wrong mark, and its profit was withdrawn](bugs/x23-pause-keeps-wrong-mark.md)
- [X24: unpaid profit left through a hedged winner](bugs/x24-hedged-winner-passes-profit.md)
- [X25: an unpaid deficit fell on a small position in an unmoved market](bugs/x25-unpaid-deficit-charges-unmoved-market.md)
- [X26: a loss just before a pause hid a deficit](bugs/x26-loss-before-pause-hides-deficit.md)
- [X27: a resumed market traded at its kept mark](bugs/x27-resume-uses-kept-mark.md)
- [X28: the slower of two interleaved counters is refused](bugs/x28-interleaved-counters-refused.md)
- [X29: a paused position of 20 USD hid an unpaid deficit](bugs/x29-unpaid-deficit-hides-behind-pause.md)
- [X30: a paused loss hid a deficit when a gap took back a profit](bugs/x30-returned-profit-in-pause.md)
- [X31: a kept wrong mark hides a loss](bugs/x31-kept-mark-hides-loss.md)
- [X32: a liquidation fired an entry stop in a suspended market](bugs/x32-entry-stop-evades-deleveraging.md)
- [X33: a resumption without a price released the reserve of a wrong mark](bugs/x33-resume-releases-reserve.md)
- [X34: a paused market's traders paid for another market's loss](bugs/x34-kept-profit-hides-other-loss.md)
- [X35: a withdrawal cancelled the stops of a solvent position](bugs/x35-withdrawal-cancels-stops.md)
- [X36: one of two evenly spaced counters lost its ids](bugs/x36-evenly-spaced-counters.md)
- [X37: orders filled after their dead-man switch](bugs/x37-orders-fill-after-the-switch.md)
- [X38: a bankrupt account's stop moved its deficit to an unmoved market](bugs/x38-stop-moves-deficit.md)
- [X39: a bankrupt winner realized profit that nobody could pay](bugs/x39-bankrupt-winner-realizes-profit.md)
- [X40: a paused market's traders still paid for another market's loss](bugs/x40-closed-loss-falls-on-paused-market.md)
- [X41: a due stop was cancelled without firing](bugs/x41-due-stop-cancelled.md)
- [X42: a stop spent profit that a bankrupt account could not pay](bugs/x42-safe-close-spends-reserve.md)
- [X43: an announced settlement price let anyone take the insurance fund](bugs/x43-announced-settlement.md)
- [X44: collateral that a stale or paused position held back left through a trade](bugs/x44-held-collateral-leaves-by-trade.md)
- [X45: the fund pays a trader's own bid on a thin book](bugs/x45-fund-pays-own-bid.md)
- [X46: a replaced settlement's price stayed reserved](bugs/x46-replaced-settlement-keeps-reserve.md)
- [X47: a settlement that passed during a pause reserved nothing](bugs/x47-paused-settlement-has-no-reserve.md)
- [X48: a settlement's reserve can cancel a stop in another market](bugs/x48-reserve-cancels-stop.md)
- [X49: after a price spike, a matched pair withdraws the market's insurance budget](bugs/x49-fund-pays-matched-pair.md)
- [X50: funding was sampled at predictable instants](bugs/x50-predictable-funding-samples.md)
- [X51: a reversal cancelled the stop of the new position](bugs/x51-reversal-cancels-stop.md)
- [X52: a deposit to a mistyped account id was credited to nobody](bugs/x52-account-id-without-checksum.md)
- [X53: the liquidation price ignored the next margin tier](bugs/x53-liquidation-price-ignores-tiers.md)
- [X54: a market order needed margin for its whole slippage cap](bugs/x54-market-order-charged-slippage.md)
- [X55: recommended client order ids stall a block](bugs/x55-client-order-ids-stall-a-block.md)
- [X56: a cascade's time grows faster than its size](bugs/x56-cascade-is-quadratic.md)
- [X57: one trader could freeze every mark and all liquidations](bugs/x57-trader-freezes-marks.md)
- [X58: failing fill-or-kill trigger orders delayed other accounts' stops](bugs/x58-failed-checks-delay-stops.md)
- [X59: the available amount ignored held equity while a mark lagged](bugs/x59-available-ignores-held-equity.md)
- [X60: funding counted a bid whose owner had margin only between blocks](bugs/x60-funding-counts-bid-without-margin.md)
- [X61: a busy account with little collateral lost the ids of its slower counter](bugs/x61-busy-small-account-loses-counter-ids.md)
- [X62: other accounts' ids could cost a lagging counter its ids](bugs/x62-full-queue-exhausts-id-search.md)
- [X63: many interleaved counters that skip ids lost a few](bugs/x63-many-skipping-counters-lose-ids.md)
- [X64: one paused market's kept profit made another's wrong mark final](bugs/x64-kept-profit-stops-a-correction.md)
- [X65: profit at a wrong mark that no pause keeps pays for another market's loss (open)](bugs/x65-unpaused-wrong-mark-pays-other-loss.md)
- [X66: an account below its kept profit closed at the top of a spike](bugs/x66-account-below-kept-profit-closes-at-spike.md)
- [X67: maker protection filled nearly twice its limit](bugs/x67-protection-fills-twice-its-limit.md)
- [X68: a pegged order that could not fill refused every post-only order](bugs/x68-dead-peg-refuses-post-only.md)
- [X69: the expiry of cancelled orders had no bound](bugs/x69-expiry-of-cancelled-orders-unbounded.md)
- [X70: an entry outlived its stop-loss](bugs/x70-entry-outlives-its-stop-loss.md)
- [X71: a change of an entry ignored its attached orders](bugs/x71-changed-entry-ignores-its-attachments.md)
- [X72: the failed checks of many accounts stalled a block](bugs/x72-failed-checks-have-no-block-limit.md)
- [X73: a move took all equity of an account that the book had made solvent](bugs/x73-solvent-account-deleveraged.md)
- [X74: the last groups of a block's budget were deleveraged while bids rested](bugs/x74-last-groups-of-a-block-are-deleveraged.md)
- [X75: a higher margin rate took all equity with no price move](bugs/x75-margin-vote-takes-all-equity.md)
- [X76: a pause kept a gain from before the position existed](bugs/x76-pause-keeps-profit-never-earned.md)
- [X77: an isolated order's fill charged a gap to the cross balance](bugs/x77-isolated-fill-charges-gap.md)
- [X78: the margin check blocked a protective stop for good](bugs/x78-margin-check-blocks-stop.md)
- [X79: a due stop did not fire before a liquidation in a move](bugs/x79-due-stop-skipped-before-liquidation.md)
- [X80: a sequenced cancel lost to a stop of its own block](bugs/x80-cancel-loses-to-stop-of-its-block.md)
- [X81: at the cap on open interest, a bid that could not fill blocked every ask](bugs/x81-unfillable-bid-blocks-asks-at-cap.md)
- [X82: a resting order opened a position in a delisted market](bugs/x82-resting-order-opens-in-delisted-market.md)
- [X83: one owner's fired stops delayed another trader's](bugs/x83-fired-stops-starve-other-stop.md)
- [X84: accounts that waited for liquidity kept another from being liquidated](bugs/x84-waiting-accounts-starve-liquidation.md)
- [X85: the liquidation price counted funding that was not charged yet](bugs/x85-liquidation-price-counts-deferred-funding.md)
- [X86: a revoked key's dead-man switch cancelled the owner's later stop](bugs/x86-revoked-key-switch-cancels-later-stop.md)
- [X87: a cancel ignored `requires_predecessor`](bugs/x87-cancel-ignores-requires-predecessor.md)
- [X88: a stop got predecessor_failed although its entry had filled](bugs/x88-predecessor-forgotten.md)
- [X89: a read listed an order with terms that it was not given (partly open)](bugs/x89-listed-order-has-wrong-terms.md)
- [X90: a hedge lost all equity after one leg was deleveraged (partly open)](bugs/x90-deleveraged-hedge-loses-everything.md)
- [X91: an isolated reversal kept the old margin and profit at risk](bugs/x91-isolated-reversal-keeps-old-margin.md)
- [X92: a larger isolated position used up its spare margin](bugs/x92-isolated-increase-moves-no-margin.md)
- [X93: a stop that would reverse a position closed nothing](bugs/x93-reversing-stop-closes-nothing.md)
- [X94: a wrong mark set the hour's funding although it was paused](bugs/x94-paused-wrong-mark-sets-funding.md)
- [X110: bids that cannot fill used up a liquidation's allowance](bugs/x110-unfillable-bids-use-liquidation-allowance.md)
- [X111: any recent loss in another market removed a pause's floor](bugs/x111-earlier-loss-removes-pause-floor.md)
- [X112: a feed outage after a jump closed one leg of a healthy hedge](bugs/x112-feed-outage-closes-healthy-hedge.md)
- [X113: a wrong, stale mark sets funding if the hour ends before the pause](bugs/x113-stale-wrong-mark-sets-funding.md)
