# One process per consensus key

## Problem

A second process with a validator's keys displaced the first one's connections, passed the restart rule, and had the validator slashed within 1.5 s.

## Options

| Option | Verdict |
|---|---|
| At its start, a process asks peers over HTTP whether its validator is live | It does nothing about a paused process that returns after its standby has started |
| A lease on the chain | It needs blocks, so nobody could restart in a halt |
| Peers keep one process per key | Chosen. The restart rule already lets no process sign before a quorum has answered it |

A connection's first frame has a process id. A peer refuses another id while its connection is open, and closes that after 1.5 s of silence. The id is a hash of the boot id and the data directory's inode. A random one
would delay each restart whose old connections were not closed, and the directory's lock already excludes two processes in one location.

A refused process exits once more than a third of stake refuses it, so faulty peers cannot stop one. It exits at once if it is voting, and otherwise after 5 s, which outlasts a dead predecessor's connections.

`tests/failover.test.js` starts a second process with an empty disk and with a copied safety record, and lets a paused process return after a takeover. Nobody is slashed.

A replaced process was at first accepted again once its successor had gone, which got it [slashed](../bugs/a1-replaced-process-signs-again.md).

A process that kept only a minority of its peers at first went on signing. A [lease](../bugs/a5-two-processes-sign-in-a-split.md) now suspends its proposals and promises.

## What remains

- In a split network both processes vote, which an equivocating leader can exploit.
- A virtual machine that is cloned with its memory has the same id.
- The simulator's processes state no id, so its twins remain as faulty as before, and it exercises the lease but not the refusals.
