# O6: the slow-link limit never ended on distant validators

## Found by

An independent tester (a model).

## How it showed

After K18's fix, with 80 ms each way, 3 s of low bandwidth left 50 to 777 of 2,000 orders/s saved half a minute later.

## Cause

The limiter drained at fixed ages, which such a round trip exceeds on an idle link.

## Fix

It measures the least delivery time of the orders that it admits, and adds multiples of that to both ages.

## Tests

`SlowLinkLimiter.EndsAfterTheLinkRecoversWhateverItsRoundTrip`, which fails without the fix. The tester's script passes.

## Cost

In that run the full rate returned about 10 s after the links.
