# C54: the SDKs could not connect to an old chain

## Found by

An independent tester (a model).

## How it showed

At about 3,040 epochs of 4 validators, TypeScript with the portable backend failed with "no validator has answered" on every try.

## Cause

A new client verifies each epoch since the genesis, and `connect` had a fixed deadline. So had `Trader::connect` in C++, which the terminal uses.

## Fix

The timeout restarts whenever more than one epoch has been verified since the last poll. Single epochs do not count, or a running chain could keep a
failing `connect` waiting for ever. The gateway has no such deadline, and keeps the epochs that it has verified when a link times out.

## Tests

`TraderTimeoutTest.PastEpochsRestartTheConnectTimeout`, and C54 in `sdk/typescript/test/sdk-timeouts.test.js`. The tester's script passes.

## Cost

`connect` can last longer than its timeout. Its duration still grows with the chain's age, because nothing stores verified epochs.
