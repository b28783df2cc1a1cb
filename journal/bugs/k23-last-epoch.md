# K23: a validator that had left lacked its last epoch

**Found by** a reading of the documents and the code (a model). A tester showed it with a node that was down at the boundary.

**Cause.** Its peers had dropped it, and served blocks only to members.

**Fix.** As in D2. A former member may fetch blocks and epoch proofs, which are public.

**Tests and runs.** `StoredData.ValidatorThatWasDownWhenItLeftFetchesItsLastEpoch`. It fails with the fix taken out. The
tester's script passes.

**Cost.** It gets no snapshot, so the bodies must not be pruned yet.
