# Attached orders, trailing stops and expiry

## Attached take-profit and stop-loss

| Option | Result |
|---|---|
| Separate orders that name their entry, as the [paper format](protocol-version-4-formats.md) had | Sent after the entry, they cannot know what a finished market order filled. Sent before it, they are orphans if it is refused |
| Created at the entry's first fill | The limit on trigger orders could refuse them when it is too late |
| **Two prices in the entry, which create both orders when it is accepted** | One action and one outcome. Clients see ordinary accepted events, so the gateway needed no new record |

Their ids follow from the entry's and lie above 2^63. The entry's id plus 1 and 2 would collide with the next orders of every client that counts. They are not recorded as used ids: with hashed entries they would be
scattered, and the chain would come to refuse new ones.

Their size is what the entry has opened, not its size or its fills. Otherwise a stop would close part of an older position, or cover lots that only closed a short. If the position is closed by hand while the entry still rests, they
wait again, so that the rest of the entry is not left without them.

**A wrong first design.** The attached orders of an unfilled entry were first cancelled in the same action. The engine and the model agreed on 3,000 seeds, and the first cancel on a devnet stopped the chain:
execution moves cancels of resting orders to the front of a block, and asserts that each has one event. They are now cancelled at the end of the block, and the property test checks that assumption for every such cancel. No commit on main had the fault.

## Trailing stops

Storing each order's trigger price costs time per order at each new high. Instead the peaks are a stack: an older order's peak is never lower, so a new high merges the newest entries with one binary search. Among orders of one rate the oldest is due first,
so a block looks at one order per rate, and stops at the first rate that even the highest peak has not reached. Rates are multiples of 0.1% up to 10%, which bounds that at 100.

100,000 trailing stops add 30 us to a block that moves 120 prices ([pegged-orders.md](pegged-orders.md)). A snapshot stores each order's peak, so the stack's history is no part of the state. The model loops over all orders.

## Expiry

One queue by time serves resting and trigger orders, 8,192 per block. Past the budget an expired order is cancelled when it is met, as under a dead-man switch, so the budget never lets one fill.

## TWAP

It runs in the TypeScript SDK. On the chain it would be state and work per block for something that a client does as well. Each slice waits for the previous one's outcome, so a lost reply cannot overfill.

## Independent checks

The engine and the model have one author, so they can share a mistake, as they did in [X70](../bugs/x70-entry-outlives-its-stop-loss.md) and [X71](../bugs/x71-changed-entry-ignores-its-attachments.md).
`exchange/order_terms_test.cpp` therefore checks the promises from events alone. It passed 30,000 seeds of 3,000 steps. It caught a halved protection window at seed 19, and attached orders that end with the position
while their entry rests at seed 42.

With 1,000,000 orders on one loaded core, the worst block took 17 ms while trailing stops fired, 25 ms while half of them expired at once, and 10 ms while pegs crossed.
