# V10: a cut-off validator counted as ready

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

A newcomer ended an epoch after 44 blocks. That applied a second TLS rotation while the first rotator was still cut off, and the
chain halted.

## Cause

Presence lasts 60 blocks, and survived the change of keys.

## Fix

From protocol version 3, a validator whose keys or addresses change is absent until it is seen again.

## Tests

`SetChangeTest.ARotatedValidatorIsAbsentUntilItIsSeenFromVersion3`, under both versions. The tester's script passes.

## Cost

Needs version 3. A rotating validator earns no fees until it is seen, about a second at most if its node runs.
