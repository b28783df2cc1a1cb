# One reference model for the tests and the audit

## Problem

The trading rules were written three times: the engine, a naive model for the property test (1,610 lines), and the auditor's own model (2,570 lines).
Each had conditions for three protocol versions. Version 4 changes liquidation, funding and triggers, so every change would have been made three times. The third copy
also added little: its author had read the engine.

The two models had opposite faults. The naive one was plain, but copied the whole state for each trial fill, scanned all orders and accounts, and had no limits on work.
The auditor's was fast and exact, and as intricate as the engine.

## Options

1. **Keep the auditor's model, and use it in the property test.** It computes in 64 and 128 bits, so it cannot judge the overflow rules, and it had no views.
2. **Keep the naive model, and let the audit accept any order in which a block's limits might defer work.** An earlier audit did so, and could check neither rankings nor turns.
3. **Keep the naive model, and give it containers and the limits.** Chosen, as `src/chain/reference`.

What made it fast enough, while each rule stayed a formula:

| Was | Is |
|---|---|
| One list of all orders | A B-tree per side and per account |
| A copy of the state for each trial | `Trial`, which restores the cash and one holding of each account that it touched |
| Margin from nothing, over all markets | A cached sum per account. Only `set_holding` changes a holding: it subtracts the old value and adds the new |
| `cpp_int` everywhere | `Integer`: 64 bits, and `cpp_int` on overflow. No formula changed |

I did not measure these apart. With them, but with a scan of all accounts in every block, a whole audit of 750,000 orders of 40,000 traders took 18.3 s against 2.9 s in 0.5.0.
The scans were most of that. They went with the new liquidation rules, whose review levels the model needs anyway to predict the block of each turn.

That is the price of an exact audit: the model mirrors the engine's limits, and its fill-or-kill check is now a simulation as the engine's is. It is less naive than it was.
The promise checker, which knows neither, remains the judge of the rules themselves.

## Cost

A generated cascade of 9,000,000 orders in 60 s, with 40,000 traders, 120 markets and 20,000 liquidations, went from each release's engine to its `FillChecker` in one process.
The two ran at once on separate cores of a shared 32-core machine, at a load average near 130, with glibc's allocator.

| | Processor time of the recomputation, three runs | Its heap at the end | Deleveraging fills |
|---|---|---|---|
| 0.5.0 | 31.2, 31.3, 30.2 s | 199 MB | 10,159 |
| The reference model | 62.6, 60.2, 60.6 s | 134 MB | 26,689 |

The first run of the second row was under `perf`. A sixth of its time is the lookup of holdings in a `std::map`. A flat map would invalidate references that the rules hold across a trade,
so I left it. That machine could not sustain 150,000 orders/s through a validator. A real history of 9,000,000 orders, of which 2,630,000 executed, took 26 s and 1.3 GB on four cores.

## Blocks of versions 1 to 3

| Option | Verdict |
|---|---|
| Replay them on the frozen engine, and load its state into the model | Compares the node with itself, and needs a second migration, into the model |
| Keep the old model, frozen too | Keeps 2,570 lines and needs that migration as well |
| Recompute nothing on such a chain | Throws away a check that mostly works |
| Replay them on the model, and call a difference inconclusive | Chosen |

Plain trading is the same in versions 3 and 4, so an upgraded chain passes until its first old liquidation or funding payment. From a difference on, the audit exits with 1, and never with a pass.
The loss is real: a chain that liquidated anyone before version 4 never has its later fills recomputed. A certified state to start from would solve that, for long chains too.

My first condition was the block's version. But epoch 0 of every chain has version 1 and can carry prices, so a new chain would have excused every later difference. The genesis decides.

## The auditor's types and codec

The auditor declared 620 lines of the node's types again, with a codec of its own. That could find only a difference between `docs/protocol.md` and the code, which the TypeScript SDK and the
test vectors also find, for the types that traders use. It cost a second edit for each change of the wire. Both copies are gone.

Kept, because they are checks and not formats: SHA-256 with its tags, Merkle roots, Schnorr verification, the sums of stake, and the order of arrival. Lost: a second reading of the
layouts of blocks and batches. A batch that contradicts its own header now fails to decode, so its node is named as not answering, and the block is read from another. Before, only version 1's envelopes were compared with that header.

The history file's records are still declared twice, in `load` and in `audit`.

## Strictness

The audit now also checks `first_fill_number`, which it had ignored; the block and order of deferred cancels, which had 200 blocks of tolerance; the trimming of emptied accounts; and that the rules accept each published
price and state. Exact trimming depends on account indexes. If another client registered before the devnet's traders, a trimmed account now makes the audit inconclusive, where it used to pass.
