# Finding accounts under water

Protocol version 4 keeps the levels, and changes how they are searched: see [mark-moves.md](mark-moves.md).

## The problem

One oracle update can put 11,000 of 40,000 cross-margined accounts under water. They must be handled worst first within 10
blocks, with the same bounded work on every validator, including one that started from a snapshot mid-cascade.

## Options

Only the last was built; the first two were rejected by reasoning.

- **Scan the holders of every market whose mark changed.** Marks change all the time, so the cost follows the number of
  accounts even when nothing happens.
- **Index each position by its liquidation price.** With cross margin that price depends on every other mark, so each update
  invalidates the entries of all other markets.
- **Divide the slack.** Each position gets a share of E - MM in proportion to its notional, and so a level that is safe
  whatever the other markets do within theirs. A mark costs only the levels that it crosses. The price is false alarms: an
  account whose level is crossed may be healthy and then needs new levels.

Funding also lowers equity without moving the mark. Rather than reindex everyone each hour, a market adds twice each payment
to a drift that is subtracted from its level. The factor 2 holds while maintenance margin is at most 50%, which parameter
validation enforces.

Because work is bounded, the levels and queues decide which block handles which account. They are therefore part of the
snapshot, not rebuilt from it. Work is counted in open positions, never in stored ones: whether an empty position is stored
differs after a restore.

## Details that a simpler version gets wrong

- Worst first needs discovery to finish before liquidation starts, so liquidation waits for it, up to 4 blocks.
- Accounts between two-thirds of MM and MM wait for liquidity. Ranked by E/MM alone they would take every block's work
  again and starve those that had no turn, so a retry ranks last.
- A deleveraging ranking values every holder. One per bankrupt account is quadratic, so a ranking lasts a second.
- A sweep is not deferred to later blocks. The book would stay crossed meanwhile, and later orders would have to queue behind
  it. It finishes at once under a limit of 65,536 steps per block.

## Results

One core of a shared EPYC machine. `exchange_bench`: 11,000 of 40,000 accounts with three positions each are handled in 8
blocks. The worst block took 17 ms without prefetching (one run) and 6-10 ms with it. The limit of 8,192 fills per block is
low because each fill becomes two stealth outputs downstream.

## How it is checked

The naive model scans every account in every block, so an unsafe level shows as a missed liquidation. Engine and model
agreed on the first run, and then on 2,000 seeds of 1,200 steps. That says less than it seems: both were written together, so they
share any misreading of the rules. The worked examples and the corpus are the independent checks.

The test also asserts that every refusal, cancel reason and event occurred. That assertion paid off at once: the first step
generator never produced bad debt, and one of the twelve planted bugs (deleveraging an account below zero) survived. Adding
marks that jump 2-6x fixed both.
