# K52: an invalid signature delays finality by a copy of the state (open)

**Found by** an independent tester (a model).

**How it shows.** With 3.9 million resting orders, ten keys with no account each sent one order with an invalid signature. Every trader's finality rose to 0.7 s.

**Cause.** A validator executes a proposed block before its verdicts, and assumes that they accept every order. When one does not, `Executor::roll_back` copies the whole state from the replica, and the block waits for that.
Suspect lanes and the pause after a rollback limit how often it happens, but not how long it takes. No fix was tried. An undo log, or a state with shared pages, would make it depend on the block's size.

**Test.** `SpeculationTest.KnownIssueK52AnInvalidOrderMakesItsBlockWaitForACopyOfTheState`, which is expected to fail. A delay of the replica's thread stands for the state's size. A block without an invalid order does not wait for it.
