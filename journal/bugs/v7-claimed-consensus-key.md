# V7: a validator claimed another's retired consensus key

## Found by

An independent tester (a model), on release 0.4.0.

## How it showed

A validator with 5% of stake named an honest validator's retired key. The honest node, which still held it, voted as the small
one, and 10% of stake halted the chain.

## Cause

A descriptor needed no proof of possession, and a node takes the first member that names any of its keys.

## Fix

From protocol version 3, a new consensus key signs the descriptor together with the operator key (`ProvenJoin`,
`ProvenDescriptor`). A descriptor file already had that signature. A descriptor also may not name a key of either kind that a
candidate has or that is still in force, which would block that operator.

A proof sent by the running node was rejected: a node that has lost its key is no member, and can send no record. TLS keys have no
proof, because a node never chooses its identity by one.

## Tests

`SetChangeTest.ANewConsensusKeyNeedsAProofFromVersion3` and `ACandidatesKeyCannotBeClaimedFromVersion3`, under both versions, and
"a new consensus key is accepted only with its file", which fails on 0.4.0. The tester's script passes.

## Cost

`stake update` needs the new key's file. It finds the documented `next-keys` directory by itself; any other location needs
`--consensus-key-file`.
