# X36: one of two evenly spaced counters lost its ids

**Found by** an independent tester (a model), who attacked the fix of [X28](x28-interleaved-counters-refused.md). Two clients used the ids 4n and 4n + 2. After one was down for 300 orders, all its new ids were refused.

**Cause.** Together they made one series of step 2, which the remaining client's ids extended over the other's.

**Fix.** A series crosses unused ids only after a new search for steps, and the largest step takes its ids first. That alone failed 4 of 1,800 random layouts, because a large step can leave a residue
unused by chance. Keeping more gaps open did not help. A larger step must exclude 16 expected ids, and have 3 ids in each of its residues. Then 12,000 layouts passed.

**Test.** `ClientOrderIds.OneOfEvenlySpacedCountersKeepsItsIdsThroughAnOutage` failed before the change. The tester's script passes.

**Cost.** A counter with refused ids keeps its runs until gaps would close.
