# X112: a feed outage after a jump closed one leg of a healthy hedge

**Found by** an independent tester (a model), in an unreleased attempt at [X65](x65-unpaused-wrong-mark-pays-other-loss.md).

**How it showed.** A trader was long one market and short another, and had reopened the short after both rose. One feed stopped for 10 s. The short was liquidated at its next tick, and 4 of 9,934 USD remained
after both prices fell back. Every price was correct. Release 0.6.0 kept the 9,934.

**Cause.** A mark that went stale within an hour of a jump kept its holders' profit, as a paused one does. The wrong guess was that [X66](x66-account-below-kept-profit-closes-at-spike.md)'s net floor makes that harmless.
It nets only unrealized losses, and a leg that was reopened has none.

| Option | Cost |
|---|---|
| Keep only the gain of the last hour's jumps | Less harm, but an ordinary outage can still close a hedge whose equity is below that gain |
| **Delete the rule** | X65 again covers a stale wrong mark, as in release 0.6.0. It needs a wrong report from a quorum, and a pause avoids it |

**What remains.** By the same code, a pause by vote should still close such a hedge. That was read and not run.

**Test.** `Deficit.FeedOutageAfterAJumpClosesNoOtherPosition`. It replaces the test of the deleted rule, whose steps are again those of X65's first known-issue test.
