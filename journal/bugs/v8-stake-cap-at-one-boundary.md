# V8: an increase took a validator past a third

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

One validator added stake while another unbonded. It got 36%, and its stop halted the chain.

## Cause

Changes applied in index order, so an increase was capped against stakes that then fell.

## Fix

From protocol version 3, every decrease applies before any increase.

## Tests

`SetChangeTest.AnIncreaseIsCappedAfterTheDecreasesFromVersion3`, under both versions. The tester's script passes.

## Cost

Needs version 3.
