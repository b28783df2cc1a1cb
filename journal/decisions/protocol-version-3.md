# Starting new chains on protocol version 3

**Problem.** Fixes to execution need a version of their own. A new chain should start on it, but a running chain must not change its rules without
a vote. So the genesis has to say which it is, and the chain id of every existing genesis must stay the same.

| Option | Verdict |
|---|---|
| Raise `first_approved_version` | Running chains would upgrade by themselves, and mixed releases would diverge |
| A field at the end of the genesis | A saved statement holds a genesis in front of other fields, so a decoder cannot tell whether it is there |
| **The spare bits of the proof profile's byte** | Chosen. Zero means version 2, so old encodings are unchanged |

The first state approves that version and counts the genesis validators as supporting it. Epoch 0 still runs version 1 and takes no orders.

**Cost.** A program of 0.4.0 cannot decode the genesis of a new chain. It could not follow that chain anyway.

**Tests.** `StakingTest.ANewChainStartsOnTheVersionOfItsGenesis`. The pinned roots of versions 1 and 2, the published protocol vectors and the format
samples pass unchanged on a genesis of version 2.
