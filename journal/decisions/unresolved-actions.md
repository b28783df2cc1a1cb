# The trading page never retries an order

**Problem.** Eight bugs of the ticket (W1-W3, W20, W21, W23-W25) had two causes. The page guessed from an order's terms whether a click
was a retry, and it kept unresolved requests only in part. Each fix had added a rule to the guess: normalized numbers, ignored options, a
5-minute limit, a minimum time for typed ids. A guess fails both ways. W23 took a retry for a new order, and W24 a new order for a retry.

| Option | Result |
|---|---|
| More rules: restore the terms after a reload, and drop an entry once the account trades against it | Built first, and it passed tests of W23-W25. A retry with one edited field still executes twice, and an equal order before any close is still swallowed |
| An explicit *Retry* button that resends the stored request | No guess, but two ways to send, and a second copy of a request to account for |
| No retry at all | Chosen |

A retry is only needed while the outcome cannot be learned, and it can: the gateway refuses a request after its `recvWindow` of 5 s. So
the stored send time is the request's timestamp, and 6 s later the page knows that no copy can arrive. `GET /tuvalo/v1/barrier` then waits until the gateway has resolved
everything that it took before. What the order, or the leverage, shows after that is final. The old page estimated this from 40 blocks,
which ignored the gateway's queue. The same three steps serve all three kinds of action.

**What stops a trader's own retry.** Someone who sees no answer clicks again. While an order's notice says that it has no outcome or had arrived, the
ticket needs a ticked box, *In addition to the order at the top of the page*. It applies to any terms, in any market and tab, so nothing is compared.

**Typed ids.** The page queries a typed id before it sends. An order that has it afterwards is therefore this one, which replaces the comparison of clocks.

**Storage.** IndexedDB with `durability: "strict"`, one database per chain and account. Local storage is written to disk later, so a crash of the
browser could lose the entry. A crash of the browser is not tested.

**Cost.** One sync of the browser's disk before each action, one query before an order with a typed id, and one click after a lost reply.
