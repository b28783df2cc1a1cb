# K24: four limits of the network code (one open)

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

Open: a busy validator still does not reply, so the client waits for its timeout before it asks the next. No answer is wrong. A
reply needs a change of both SDKs and a delay before their retry; that was not built.

## Tests

`HttpTest.AnswersAnExpectationOfStatus100`, which was not run on the old code.
`Sessions.KnownIssueK24ABusyValidatorDoesNotAnswerAnUpdatesRequest` is expected to fail.

## Cost

None.
