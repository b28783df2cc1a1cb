# Evidence of a broken promise

A version 1 promise named batches, so anyone could compare it with a block's lane tips. A version 2 promise names orders, and
those are encrypted in the batches. Nobody outside the validator set can show that a block lacks one. Without new evidence, a
pre-confirmation would have been a leader's word with no penalty.

## Who proves the absence

Only the last option was built. The figures are calculated, for 400,000 orders/s and 49 blocks, which is 980,000 orders.

| Option | Cost in good times | Why not |
|---|---|---|
| The state keeps each block's leaves for the evidence window | 72,000 blocks of 20,000 leaves: 46 GB | Too large |
| Each result has a root over its sorted leaves, and evidence has 49 proofs of non-membership | A sort and two hashes per order, before every result | It slows finality for an event that should never happen, and changes the result header |
| An accusation on the chain, which the leader must answer | None | An honest leader that is down gets slashed, and any trader can make it work |
| More than a third of stake signs the absence on request | None | Chosen. It needs validators that still hold the batches |

The signers are counted in the validator set of the block that executes the evidence, not in that of the promise. The state has
no stakes of past epochs, and a validator that has left has less to lose. The statement does not name the signers' epoch, and a
signature that no longer counts is ignored, so evidence gathered just before an epoch change usually still works after it.

The first draft sent the whole pre-confirmation. That lists one trader's order ids over plain HTTP, and would have published
them in the evidence. Both now hold leaves, which depend on the encrypted signature, and the evidence holds one. It still shows how
many orders the request had.

A missing batch must never pass for a missing order. A backfilled block is stored without batches and reads as an empty one, so
the search checks each block's batches against its lane tips.

Every trader holds valid promises, so a signature check alone does not limit the load. One search can read 160 MB of entries. A
fixed request rate would be too low on a quiet chain or too high on a busy one, so the service rests nine times as long as each
search took. Callers poll, which holds no connection, and each host has one position in the queue.

## Its limits

Judged on entries alone, a leader could carry the right entry with a corrupted witness, and the invalid order would count as kept.
Counting only valid copies would slash honest leaders, who promise before any proof is checked. The voting rule closes this gap
instead: witnesses count as held only if each matches its entry, so such a block is not certified.

Batches are pruned by size, and a faulty validator's rival batches count toward it. The simulator found this with its log of
1 MiB: in 2 of 1,500 seeds a broken promise got no evidence, and in the one examined the honest validators answered `unavailable`
within a second of the block. It now counts such a promise as unprovable, after checking the validators' stores itself, and
even-numbered seeds prune nothing.

## The simulator's check

The interim check saw only the first promise that a trader got, and only asked that the order execute within four blocks. The
exact one decodes every pre-confirmation on the network, and reads the final batches with its own code. It found two permanent
halts. Both came from the rule that a leader that cannot carry its promises does not propose.

| Halt | Found by | Fix |
|---|---|---|
| After a restart, a leader wrote its lane on the finalized tip, as a rival of the tip in its certified parent. With every validator restarted, nobody could carry an order, so the parent never became final | 2 of the first 250 seeds | The lane moves to the parent's tip before a block is built |
| During a halt, a faulty ingress has the leaders carry a few batches each round. After 50 s their lanes were full, and they went on promising | Reading the code, then `sim/path_misuse_test.cpp` | No reservation without room in the lane |

The second was nearly dismissed. The first versions of its test passed with halts of up to 600 s, because the faulty ingress's own
validator still ran and proposed.

After the first fix, 3,000 seeds passed, at about 0.7 s of processor time each with `-O1`. Of their pre-confirmations, 1,461,734 were
kept, 121,218 were void, and 72 were not judged. Faulty leaders broke 1,366 in 201 seeds, and all but 3 yielded valid evidence.
Those 3 were in seeds that prune. Another 1,500 seeds passed once witnesses went only to checkers.

Of the seven planted mistakes, five are caught by the first seed of their directed scenario, and the rival batch by the second. The
old key needed 7 to 14 seeds, because it matters only after an epoch's 40th block. Rewriting single batches on the wire was no use
for this: the next batch still named the real one. The faulty ingress now forges a linked lane. It also has to pause, because it
repeats its real batches until they are final, and one seed then ran for over half a minute.

With two traders misusing the direct path at 20,000 orders/s each, one skipping its ingress and one giving each leader another
witness, an honest trader on the same ingress kept a p99 of 2.6 ms in virtual time. Processor time is free there, so this shows
only that credit and lane space are not taken from it.
