# C28: the SDKs abandoned missed updates that were arriving

## Found by

An independent tester (a model).

## How it showed

At 2 Mbit/s, TypeScript never got 9,000 missed outcomes.

## Cause

Only whole frames counted as signs of life. A probe's reply waited behind the long frame, so the client moved, and began
the transfer again.

## Fix

While a client awaits a read or missed updates, a growing frame holds its timeouts. A faulty validator could trickle
bytes for ever, so one frame gets 4 s, and the limit doubles each time that a frame exceeds it. A byte limit on pages
was rejected: one update or account can exceed any limit.

## Test

"C28" of `sdk/typescript/test/sdk-state.test.js` fails without the fix. The tester's case passes.

## Cost

During a read or a fetch, a faulty validator can hold a client for that limit instead of 0.2 s.
