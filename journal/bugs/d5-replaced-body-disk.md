# D5: a replaced body disk served other blocks' batches

**Found by** an independent tester (a model). `/v1/raw/blocks` answered 200 with them.

**Cause.** Segment numbers start again on an empty disk, and nothing compared a record with the block that names its
location.

**Fix.** Each batch is checked against the block's lane tips before it is served, and each witness record against the block's
range of sequences. Higher segment numbers would not have covered a restored older copy.

**Tests and runs.** `PublicApi.ServesNoOtherBlocksBodiesAfterTheLogIsReplaced`. It fails with the fix taken out. The tester's
script passes.

**Cost.** One header hash per served batch, and one more block read per height of witnesses. A peer that fetches a block in
several replies still checks the later ones itself.
