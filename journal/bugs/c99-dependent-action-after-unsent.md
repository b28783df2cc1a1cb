# C99: a dependent action ran after a predecessor that was never sent

**Found by** an independent tester (a model).

**How it showed.** `client::Trader` failed an action with "not sent", and executed the next one although it had `requires_predecessor`.

**Cause.** The unsent action took no stream position, so the chain tested the action before it. `Trader` reports that failure asynchronously, so its caller could not know.

**Fix.** `Trader` fails such an action with `predecessor_not_sent`. `Client` and the TypeScript SDK return that failure at once, before the caller's next submission.

**Test.** `TraderTest.AnActionThatRequiresAnUnsentOneIsNotSent`.
