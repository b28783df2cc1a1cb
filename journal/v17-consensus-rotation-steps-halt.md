# V17: the steps of a consensus key rotation could halt the chain

## Found by

An independent tester (a model).

## How it showed

Three of four firms rotated in one epoch, and overwrote their old keys at the next boundary, as the steps said. Only one change
had applied, so half of the stake was gone for good.

## Cause

The steps named the next boundary, but a change can wait for several.

## Fix

The steps say to keep both keys until `stake show` no longer lists the change. The node already holds both and switches by itself;
no code can sign with a key that was deleted.

## Tests

"validators that switch TLS keys before they are in force keep the chain live" checks that `stake show` lists a waiting change.
The tester's script follows the old steps; its control follows the new ones, and passed for the tester.

## Cost

None.
