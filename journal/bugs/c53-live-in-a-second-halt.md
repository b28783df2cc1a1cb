# C53: the SDKs said `live` for seconds of a halt or partition

## Found by

An independent tester (a model).

## How it showed

After an outage of 35 s, a TypeScript trader whose orders were being refused said `live` for 5.9 s of the next halt. In recorded runs, a C++ client
that was paused and cut off said `live` at an age above 6 s, and so did TypeScript clients on a slow link.

## Cause

With a connection, the state changed only when a status arrived or a probe timed out. That timeout backs off to 16 s under refusals in both SDKs,
and a long transfer restarts it. C++ had a bound of 11.5 s, and TypeScript none.

## Fix

Both SDKs report `stalled` once the upper bound on the age exceeds 3 s, unless new results show that a validator overstates it. TypeScript also
does so after 1.5 s and two round trips without a message, counted while its event loop runs. Only the reported state changes: failover and the reads
that a halt permits keep their rules. A gateway must not serve its state as it does in a halt then, so it reads `is_status_overdue` and says
`synchronizing`.

## Tests

`OldHeadTest` in `src/trader/client/old_head_test.cpp`, and C53 in `sdk/typescript/test/sdk-timeouts.test.js`. The tester's script passes.
The recorded runs with 21 validators were not repeated for this fix, and the gateway's part has no test of its own.

## Cost

A client whose link is filled by one reply for 3 s, or whose round trip nears 1 s, says `stalled` at times although the chain runs. A gateway
holds requests meanwhile.
