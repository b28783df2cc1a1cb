# C29: a large account could not be read over a slow link

## Found by

An independent tester (a model).

## How it showed

At 2 Mbit/s, `order list` never got 9,000 open orders.

## Cause

As in [C28](c28-slow-link.md), only whole frames counted as signs of life. The client left the validator while the reply was arriving,
and the read's 5 s ran on meanwhile.

## Fix

A growing frame holds the client's timeouts and the read's deadline, within the limit of C28. Since [K13](k13-unproven-reads.md) that holds for
each validator that the read asks.

## Test

`SlowLinkTest.AReadWaitsForAReplyThatIsArriving` fails without the fix. The tester's case passes.

## Cost

A faulty validator that trickles its reply delays one read by that limit.
