# K19: overload with many connections leaves orders unresolved (open)

## Found by

The project's own measurements.

## How it showed

Four validators and the load shared four cores of a busy machine. Of 50,000 orders from 2,000 connections in 2 s, 6,422 were
unresolved after 6 s, and in a second run on the same chain 16,693 after 60 s. After 20 s, release 0.4.0 left 24,718 and this one
11,270, in one run each. With 21 starved validators, both releases took about 15 s to prove drops.

## Cause

Not traced again. [drop-proofs.md](drop-proofs.md) names the handshakes of failovers and drop proofs.

## Fix

None was tried, for lack of time.

## Tests

None. The effect needs hosts that are short of processor time, and no deterministic test was written.

## Cost

None.
