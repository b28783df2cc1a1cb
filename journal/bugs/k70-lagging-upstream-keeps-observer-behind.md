# K70: one lagging upstream kept an observer on a slow link behind for ever

**Found by** an independent tester (a model), who was asked to break the fix of K48, on real processes.

**How it showed.** With one good upstream and one that had stopped following the chain, the observer gained no height in 60 s, and said `stalled`.

**Cause.** A reply that outlasts its bound doubles the bound, and a quick poll halves it. The lagging upstream's empty replies were quick, and undid each doubling.

**Fix.** Only a poll that brought heights halves it. Until the first slow reply has arrived, the observer can still repeat the lagging upstream's `stalled`.

**Test.** `SlowUpstreamTest.ALaggingUpstreamDoesNotShortenTheTimeOfASlowOne`.
