# Padding a block's outputs

## Problem

A fill makes two stealth outputs. In a block with one envelope, an output count of 2 instead of 0 tells the public that
this order filled. The number of leaves in the update tree tells the same to any trader with a Merkle path: a maker's
update appears only if it was hit. Padding every block is the obvious cure, but an idle chain makes 20 blocks a second
and outputs are kept for ever.

## Options

Sizes are computed from 160 bytes per output, not measured.

| Option | Leak | Idle chain per day |
|---|---|---|
| Round up to a multiple of 32 | 0 against 32 shows one fill exactly, and so does every other boundary | 0 |
| At least 32 in every block | Boundaries above 32 | 8.8 GB |
| Add uniform noise from 0 to 16 | A count under 2 proves no fill, and one over 16 proves a fill, however quiet the block | 2.2 GB |
| Floor of 32 in blocks with an order, noise on top, idle blocks empty | None up to 16 real outputs | 0 |

## Decision

The last, with two additions. The noise range grows with the count (16 + n/32), so one fill shifts the distribution by 2
in 17 at worst and by 2 in 28 at 380 outputs, the count of a 20,000-order block in the benchmark. And one idle block in
128 shows 32 dummies (69 MB a day), because otherwise outputs in a block without envelopes prove that a trigger or a
liquidation fired. That only makes it deniable: an output right after a large price move is still suggestive.

The noise is a PRF of the epoch secret and the height, so all validators agree on it. The update tree uses the same
function with another PRF input, and its leaves are sorted by hash, so a leaf's index does not give its account's rank.

## What it does not do

A chain with an order in every block writes at least 8.8 GB a day. Over many busy blocks the noise averages out, so the
fill rate is public.

## Two other leaks found on the way

- Fee payouts are public. On a quiet chain an epoch's payout would be one trade's fee, and so its notional. Payouts are
  now multiples of 100 USD and the remainder stays private.
- A note holds the resulting balance, so that a statement can be checked. Disclosing one trade by its note key would have
  disclosed the balance too. The amount, balance, position and client order id are now masked with a second key.
