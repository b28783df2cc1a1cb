# K21: orders were refused below capacity (not reproduced)

## Found by

The project's own measurements.

## How it showed

The link tests had failed 2 of 240 runs on other seeds, and a real cascade had refused orders.

## Cause

Not found.

## Fix

None. `StallingHostsAndRequotesAreAbsorbed/network` and `LiquidationCascadeIsAbsorbed` passed on seeds 1 to 12. That is too few to
rule it out, and the cascade was not run on real processes.

## Tests

None was added.

## Cost

None.
