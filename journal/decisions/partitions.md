# Resuming after a long partition

## Problem

Blocks must resume within 1 s of healing. Earlier runs had four validators and no load, and took 0.3 to 0.4 s. With 21
validators, the `standard` proof and 200 orders/s, on 20 cores that other work kept at a load average of 60 to 80, the first
block was readable 42 s after a partition of 10 minutes, and 45 s after one of 60 s.

## Cause

My first guess was reconnection, or the fetching of thousands of lost batches. The metrics showed otherwise: all 20 peers were
connected and 31 blocks were final within 2 s. Those blocks held 29,000 unverified orders, and execution waited for their
verdicts.

Admission counts the unverified orders of all lanes. In a partition a validator sees only its own lane, verifies it, finds no
backlog, and takes more until the lane is full. Traders move on from a stalled validator and send their unresolved orders
again, so 12,000 orders became 29,000 envelopes. At full rate, 21 full lanes hold 786,000 orders, which is over 4 s of
verification at 190,000 orders/s.

## Options

| Option | Verdict |
|---|---|
| Refuse everything once `stalled` | It starts after 1.5 s, by when 225,000 orders have entered at full rate, and it refuses cancels |
| Always count each suspected validator's lane as equal to this one | With 6 of 21 down, a busy lane would refuse orders on a healthy chain |
| Limit a lane to an equal share after 250 ms without a block | A slow chain with all peers connected would refuse orders that it can see and verify |
| **After 250 ms without a block, share the limit with the suspected validators' lanes** | Chosen. It changes nothing unless blocks have stopped and lanes are hidden |

Only the last was built. The same 60 s partition then refused 12,600 of 20,000 orders as `stalled`. With the
set-up above, blocks resumed 1.21, 0.54 and 0.71 s after partitions of 5 s, and 0.67 s after one of 10 minutes; `check` passed.

## A halt looked like pruned history

`check` failed on two of these runs: an order had ended as `unknown`. A validator fails a read of an account whose latest update
is executed but not certified, which normally lasts milliseconds and in a partition lasts until it heals. The SDKs gave up on
a gap once a quorum had failed the read, the TypeScript one by closing. I inferred this from the code and the order's record.
A simulated partition of 60 s did not reproduce it; a test of each SDK with failing reads during a halt does.
Neither SDK now counts a failure while its chain is stalled.

## The measurement was too kind

It started its clock after the routing rules were removed, and stopped at the third new height. Blocks that were executed before
the partition satisfy that at once: it printed 0.1 s. It now starts before the rules are removed, and stops when a block that
was proposed after that is readable.
