# K24: four limits of the network code

## Found by

The project's own journal.

## How it showed

`HttpClient` overran its timeout in a name lookup. The server ignored `Expect: 100-continue`. A paused connection saw no close. A
busy validator ignored update reads.

## Cause

The first no longer exists: the client waits for `Resolver` with its deadline (`ResolverTest.DestructionDoesNotWaitForALookup`).
The server read header and body in one step. The third is the stream's order: a close follows the frames before it, and arrives
when reading resumes (`NetworkTest.PauseHoldsFramesAndCloseUntilResume`). The fourth is deliberate, because the C++ SDK takes any
failure for pruned updates, and the TypeScript SDK takes any other than `unavailable` for none missed.

## Fix

The server answers the expectation with status 100.

A busy validator answers `over_quota`. The C++ SDK then asks the next validator, after 20 ms growing to 500. The TypeScript SDK tries five times and then moves.
Neither counts the reply as pruning or as an empty page. An SDK of release 0.4.0 would, so a client whose `Hello` ends at version 2 still gets no reply.

## Tests

`HttpTest.AnswersAnExpectationOfStatus100`, which was not run on the old code.
`Sessions.ABusyValidatorRefusesAnUpdatesRequestUnlessTheClientWouldMisreadThat` replaces an expected failure. `ClientTest.WaitsForMissedUpdateWhileEveryValidatorIsBusy`
and "busy validators" of `sdk/typescript/test/sdk-faults.test.js` cover the SDKs.

## Cost

None.
