# The bridge process

## Problem

The contract was written and reviewed, and nothing used it. The chain published only hashes of withdrawals, accepted destinations that the contract cannot pay, and released a
bond after 2 hours while the contract trusts a set for 3 days. The options below were weighed on paper, and only the chosen ones were built.

## No stored progress

The usual relayer stores a cursor, a nonce and a queue of jobs, and has a recovery path for each fault. Here each thread derives what is due from the two chains. The contract's
state is a fold over its logs: final logs once, the others again at each head. The nonce is the chain's, read at the block from which the call was derived, so a call that a later
block holds cannot be sent twice. A reorganization, a dropped transaction and a restart are then the ordinary path. The price is a scan of all logs at each start, about 260
requests per year of Ethereum blocks, and a copy of the folded state at each head, which grows with the number of deposits and withdrawals.

A provider behind a load balancer can answer `eth_getLogs` with an empty list for blocks that it lacks. Consecutive deposit ids reveal that only at the next deposit, and nothing
reveals a missing checkpoint, which is the log that must never be missed. So the contract gained `getSummary()`, with counts that the fold must reproduce. A call at the final
block was rejected: it needs an archive node where finality is thousands of blocks away.

## Where the authorizations live

A relayer needs each withdrawal's id, amount and recipient, and validators are about to prune history.

| Option | Result |
|---|---|
| The trader hands the authorization to a relayer | Rejected. A trader who closes the page is never paid, and paths still need every leaf |
| The state keeps them all | Rejected. 56 bytes each in every snapshot, and the queue admits 2,048 a second: 10 GB a day |
| The state keeps the unpaid ones | Rejected. Payments would need attestations, and one blocked recipient would pin its subtree |
| The state keeps the last N | Rejected. Bridges that are down for N withdrawals lose data that cannot be replaced |
| **The state keeps them until a quorum of bridges reports them synced** | Chosen. A new bridge gets older ones from any peer, and checks them against the accumulator of the evicted leaves |

## Bonds

The plan was to attest `SetActivated` and `Recovered` as deposits are. A report of the latest value needs no ids, no retraction and no queue, and the same record carries the
stored count and the URL, so no firm maintains a list of peers. The chain takes the largest value that a quorum has reached. It keeps every set from the governing one on, and the
existing rule "the period starts when the stake no longer votes" now takes the largest stake in those sets. A longer fixed `unbonding_blocks` was rejected: a lock extends the contract's trust without bound.

A set enters the state when it is announced, a few blocks before its epoch. A validator that leaves never executes that epoch, and the handover needs its signature.

## The fee

A fee on the chain would change the note's amount, the reference model and both SDKs, and the chain would have to learn who relayed. The contract takes it instead, as the last
part of a withdrawal, so a relayer earns nothing from a recipient that was not paid, and a trader who redeems keeps it. With the counters, a withdrawal rose from 89,000 to 90,000 gas,
and a checkpoint from 257,000 to 262,000. The third change to the contract is a log of the first set, so that the logs hold every set. [bridge-contract.md](bridge-contract.md#second-review) has the review of the three.

## When to lock

A checkpoint beyond the validator's count is either forged or ahead of a lagging validator. Waiting for a block newer than the checkpoint would be exact, but a thief with a quorum of
keys can halt the chain. So the process waits a quarter of the dispute period, counted only while its validator answers.

The first version did not count the time in which the validator was catching up or outside the set, to avoid needless locks. A reading of it as the thief showed the hole: a quorum of keys can sign the
proof of a block and withhold its body, or of an epoch without the honest validators, and so silence every bridge. Catching up now only doubles the wait, and membership comes from the executed state.

The same reading found that the chain remembered a credited deposit by 32 bits. A thief could credit it to another account with the same checksum, and the sums would still agree. Once bridges have reported, it keeps 64 bits, which doubles a deposit's 5 bytes in the state.

False deposits are caught by a sum and not by ids, since a thief can use any free id: the genesis funds plus all credits, against the contract's balance plus all it has paid. Deposits
that are not credited yet are added to the first side. Otherwise a thief could cover a false credit with a real deposit for as long as finality takes, which is about one dispute period.

## Results

From a deposit's finality to the trader's balance: 195, 147, 216, 215 and 309 ms, with 4 validators on 3 cores that three other devnets shared, against a target of 2 s.
With 21 validators and 21 bridges on the same 3 cores of an overloaded host, 12 deposits took 440 to 1,309 ms. There a checkpoint cost 222,000 gas, and a batch of 100 from a tree of 111 leaves
63,000 each. Each of the 10 transactions was sent once, by one bridge.

The one failure of the first test run was the devnet's. anvil restarts its clock from the host's, so after a test had advanced it, time ran backwards and the contract's rate limit
reverted with an underflow. The devnet now starts it at the saved block's time.

## Independent test

An independent tester (a model) found or fixed B1 to B16 in [the bugs](../bugs/), of which B13 and B14 are open. It then ran 4 validators for 200 s with 52 deposits and 90 withdrawals, under an hourly limit of 300 USD, a blocked recipient,
33 reorganizations, 21 kills, pauses or wipes of processes, 9 damaged files and 9 outages of an RPC proxy that also lagged, and omitted, repeated and reordered logs. Every balance matched to the micro-USD, with 18 partial payments and no lock.
Deposits of 2^52 micro-USD, deposits to unknown accounts and operators, three set changes during an outage of the EVM node, 3,000 random signature requests and peers that answer slowly or with garbage showed no defect.

## Details as of release 0.6.0

| Event | What the process does |
|---|---|
| A reorganization | It reads the blocks that are not final again at each new head, and resends a lost transaction |
| A reorganization of final blocks | It reads all logs again. A credited deposit that is gone or has changed then locks the contract |
| The EVM node fails, lags or omits logs | It uses logs only if they add up to the contract's own counters, and otherwise reads them all again. It halves a page of logs that is refused. A head older than a quarter of the dispute period, and than 30 s, is the problem `evm_head` |
| A transaction is stuck | It replaces it every `resend_interval_ms`, with higher fees up to `max_fee_gwei` |
| Another bridge is down | The bridges take turns of `relay_delay_ms` for each transaction. A checkpoint or handover needs the bridges of a quorum |
| A restart | It reads the logs from `first_block`. Its files are `withdrawals`, 56 bytes each, and `membership`: the other bridges' URLs, and whether its validator has left |
| `membership` is lost or damaged | Its validator's next answer replaces it. Until then the process signs holds but collects no signatures |
| `withdrawals` is lost or damaged | It refills it from the validator and the other bridges, checked against the chain's root |
| A key rotation | Set `next_consensus_key_file` here too, and restart. Keep the old key until `signing_epoch` has reached `chain_set_epoch` |
| Its validator leaves | Keep it running until then too: the handover needs a quorum of the old set |
