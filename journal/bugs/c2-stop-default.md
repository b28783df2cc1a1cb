# C2: a stop placed after a fill was not reduce-only

## Found by

An independent tester (a model).

## How it showed

With one validator 100 ms behind, some stops against a position of their size were placed as plain orders.

## Cause

Each command is a new client, which took its first validator's height for the chain's. The position was read from before
the fill.

## Fix

`Client::synchronize`, which `Trader::connect` calls, waits for a block that became final after the call. A validator's
age is an upper bound, so one status shows that. Every later read is at or above that block. If the validator is
stalled, or shows no such block for 1 s, the client asks all validators and moves to one that has it.

Taking the highest height of a quorum was rejected: a result is certified by a third of stake, so a quorum's certified
heights can all be below one that a client has seen. A height file shared by the commands would miss other machines and
programs.

A TypeScript trader's first read had the same mistake, and waits for such a block too. It takes a stalled validator's state
once over a third of stake is stalled, or after 5 s.

## Test

"C2" of `sdk/typescript/test/sdk-state.test.js` fails without the fix.
`LaggingValidatorTest.Synchronizing*` fail on the old client, with a wait for its first status in place
of the new call. The tester's cases
pass.

## Cost

Each command and `Trader::connect` waits for one new block and its age bound: about 0.1 to 0.2 s.
