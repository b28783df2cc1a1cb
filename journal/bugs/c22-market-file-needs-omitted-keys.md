# C22: `vote market` needed the tick and lot

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

A file with a market's name and one fee was refused, although omitted keys keep their values.

## Cause

The command read the file with the genesis schema, which requires five keys of the tick and lot.

## Fix

Only `name` is required. The five keys are needed to list a market. This holds in every protocol version.

## Tests

"overlapping votes with partial files all take effect" in `tests/operator_requests.test.js`, which fails on 0.4.0. The tester's
script passes.

## Cost

None.
