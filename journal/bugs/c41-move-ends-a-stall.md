# C41: a move to another validator made a stalled C++ client say live

**Found by** an independent tester (a model), once, in a run with overlapping faults.

**How it showed.** In a halt the state went from `stalled` to `live` for two samples, at an unchanged height with an age of 4.7 s.

**Cause.** The age counts as of the last status unless that is overdue, and a connection adds 10 s of slack. A new connection that had shown nothing
yet so brought back the verdict of a status from before the halt. The tester's run was not repeated; the test shows the same symptom from this cause.

**Fix.** A stalled client judges the age as of now.

**Test.** `LaggingValidatorTest.AMoveWithoutANewBlockDoesNotEndAStall` fails without the fix.

**Cost.** None.
