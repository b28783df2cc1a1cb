# K16: losing 29% of stake stopped blocks (not reproduced)

## Found by

The project's own measurements.

## How it showed

At the peak rate on separate hosts, blocks had stopped for 1.2 to 1.4 s.

## Cause

See [degraded-committee.md](degraded-committee.md). That fix had been shown only in a model.

## Fix

None. `peak_model --fault kill` gave a longest gap of 83 ms. With 21 real validators on four cores of a busy machine, at 1,000
orders/s, killing six gave 825 and 409 ms, and the controls 902 and 451 ms. Those runs were too starved to show the bug or its
absence, and the peak rate was not tried.

## Tests

None was added.

## Cost

None.
