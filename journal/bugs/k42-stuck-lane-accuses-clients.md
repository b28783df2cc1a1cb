# K42: a stuck lane accused its honest clients

**Found by** an independent tester (a model), who saw it once. The simulator then reproduced it.

**How it showed.** No block took a lane's batches for more than two epochs. Its validator then closed the connections that had sent them as `invalid_proof_or_signature`, although every proof and signature was valid.

**Cause.** A lane signs its batches again once they are too old for a block. The entries stay sealed under their old key, which a batch of the new epoch may not use, so the verdict calls every order invalid.
The ingress took each invalid order for its sender's fault.

**Fix.** The validator seals the entries and witnesses itself, so the key is the only cause of an invalid order that is not the sender's. A batch under such a key is now *abandoned*: its connections close as `batch_abandoned`, and the clients move.

**Test.** `Epochs.BatchesThatOutliveTheirKeyAccuseNoClient` got `invalid_proof_or_signature` before the fix.
