# T4: exceptions that were added to the simulator's checks after failing runs

**Found by** an independent reviewer (a model).

**Cause.** Checks gained these exceptions when runs failed, and so could miss violations.

| Exception | Repair | Planted violation |
|---|---|---|
| Any number of broken promises could be "unprovable" | Removed: since [K26](k26-offences-escape-slashing.md), one without evidence fails the run on every seed | With the earlier rule, which excused only pruning, in a temporary build whose auditor saw no replies and no batches, seeds 126 and 150 failed for this reason |
| The kept-promise check left out unregistered accounts | Removed | The check's own, in [T1](t1-simulator-promises.md) |
| An estimated age was not checked | It may be low by 1.5 s plus the spread of the clocks in the run, much as before the exception | `CheckerTest.AnEstimatedAgeMayBeTooLowOnlyByTheClockError` |
| An old disk excused its validator for the whole run | It does so from then until the validator votes and has 19 more blocks. A slash may follow 50 blocks later | `CheckerTest.AnOldDiskExcusesNoPromiseThatIsBrokenAfterRecovery` |

`Checker::check_drop` also accepted a drop for a refused action of an unregistered account. That went with the fix of
[K14](k14-unregistered-refusal.md). And a faulty trader that had not registered stopped misusing the direct path when the faults ended. It
keeps its misuse, and must register within the usual timeout of the first submission that it sends intact.

**What the checks then found.** Nothing, in 1,104 `cluster` seeds from 0 on and 400 `epoch-changes` seeds, each run once.

**Cost.** None in the product.
