# O2: a delay of 1 s on every link stopped blocks

## Found by

An independent tester (a model).

## How it showed

With 1,200 ms on every link and no loss, no block came in 50 s.

## Cause

A connection was replaced after a fixed 1.5 s of silence, which is less than such a round trip. Its handshake also nearly used up
the 5 s that it had.

## Fix

The timeout includes the duration of the last successful dial, and a dial has 10 s. The two changes were not measured apart.

## Tests

`PeerMeshTest.TheSilenceTimeoutAllowsForALongRoundTrip`, which fails without the first. The tester's script passes, with 16 blocks
in 50 s.

## Cost

A dead connection is found two round trips later.
