# One history checker

Release 0.3.0 had two. `tuvalo check` replayed histories through the production exchange, so it could not find a mistake in the
rules. `tuvalo-audit` had rules of its own, but only the fault test ran it. Both read the chain, verified certificates and followed
orders, and every format change had to be made in both. The auditor stayed.

## What only the old checker did

| Check | Now |
|---|---|
| Several runs on one chain, overlapping ones too | Each account remembers the last height that some history must cover. The auditor had one such height for all, and called an earlier run's outcome a violation |
| Going on when the chain holds another client's orders, and `--strict` | Moved. Blocks' unknown envelopes are counted, and an update that links to one that no history holds also marks the inputs as incomplete |
| A balance equals the previous one plus the update's events | Moved. It still works after the recomputation has stopped |
| The exact order of liquidations and the deleveraging ranking | Gone. It compared the exchange with itself; the exchange's reference model holds those rules, and the result roots show that validators agree |

The auditor used libcurl. Linking that into the one binary would put it and its dependencies into every validator and into the tarball.
The auditor trusts no reply, so the transport is not part of its independence, and the command now passes in the project's HTTP client.

## The order of execution under streams

The auditor used to execute a block's orders in the order of its bodies. With streams, an action can wait for a gap, and where it
then runs depends on table limits and on account indexes that no history shows.

| Option | Verdict |
|---|---|
| Implement the stream table a second time | Exact, but needs the order of registration, and a shared misunderstanding would pass. Not built |
| Take the order from the certified outcomes | It alone would accept any order |
| That, and check the order against the bodies by properties | **Chosen** |

Each action gets a deadline: its own arrival, or its predecessor's deadline if that is later. No envelope that arrived after the deadline
may execute before it. Only an action after a gap is free within its block, and it may wait three blocks. The price is that an order
whose outcome no client received cannot be recomputed; it counts as a missing input.

The old audit counted actions that executed after a later one, and passed a run with 17,933 of them. Each is now a violation. In a history
without streams the time of sending is the sequence, so that run would fail too.

## Rules of version 2

Deferred cancel events leave in turns that depend on every account's queue. The model ends the orders at once, removes their events from the
received update wherever they appear, and requires each within 200 blocks. It does so only past the block's budget, so an ordinary
cancel-all is still compared event by event.

The documents did not fix the order of markets when triggers fire, the refusal that a withdrawal gets, or the end of a fill-or-kill check's
budget. For those, and for triggers and switches in general, I read the exchange's source beside its documents, so the auditor is less independent
there than for limit orders and margin.

## Size

A cascade of 720,000 orders on 40,000 accounts (156,000 fills, 2,586 orders refused or dropped under overload) took 8.6 s of processor time,
3.4 s in all and 1.06 GB, in a build with `-O1` on a busy host. Its 24 workers held 8 blocks each, nearly the whole run. They now hold 2.
Then 3 million orders in three histories took 24.5 s of processor time, 6.1 s in all and 0.74 GB. At that speed 60 million take two minutes.

That run, in which the validator was overloaded, found a false violation. A client that is 40 blocks behind on its updates signs an action that
awaits a predecessor which has long executed. The chain has forgotten the stream by then, so the action rightly waits. The checker now forgets too.

The same runs showed a way to miss a true violation. In a pruned block, copies of an order counted as another client's orders, and without
`--strict` a wrong fill after that would have been a note. Positions of version 2 are dense, so only a gap in them now counts.

## Other interfaces

A history comes from the C++ SDK, so the audit never saw the gateway call an order "not executed" that then executed. A history writer for each
interface would need order ids, which a gateway's error does not carry. Instead a probe gives each order its own price, and the auditor finds it
in the updates that the load already records for that account. The accepted event holds the whole order, so the recomputation stays strict.
