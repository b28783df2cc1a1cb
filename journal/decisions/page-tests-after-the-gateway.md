# The trading page's tests, before and after it left the gateway

The move [to the SDK](trading-page-on-the-sdk.md) rewrote the page's tests. An independent tester (a model) compared each test of commit `36601c9f` with its successor.
The explorer's tests did not change.

## Checks that had been lost, and are restored

| Promise | What the successor lacked |
|---|---|
| A stop sent into a halt has no outcome, and its drop gets a notice | The whole test. Only a cancel was sent into a halt |
| W6: a gateway that starts in a halt reports the last height, and a dead validator does not hide it | The gateway. The fix is in its code, and the test had left with the page |
| A double click on *Cancel* cancels the clicked order | It counted the remaining orders, and did not name them |
| A second cancel removes the notice of the failed one | The assertion |
| *Open orders* shows a limit's price and a stop's trigger | It checked only the count |
| A deposit and a withdrawal that cancel out are both in the statement, which says that the observer could have withheld entries | Both. They are now in W29's test |
| No view calls unread data empty | It checked only *Open orders*. It now checks the positions and the statement too |

All restored checks pass, and none found a bug. The test of a partial close now also asserts that its retry is reduce-only, which neither version did.

## Checks with an equal successor

| Earlier test | Successor |
|---|---|
| An order executes once through a reload and a retyped size | W23 |
| A second click after a lost reply; an order with other options | "without a reload, the ticket says that there is no outcome" |
| Another tab shows an unresolved order | "another tab takes the account" |
| An equal order after a fill and a close | W24 |
| An order that never arrives | The same, with a late copy of the bundle |
| A cancel lost in a halt; a lost change of leverage | W25, and the test after it, which adds a withdrawal |
| A stop can be set again; the ticket keeps later edits | "a stop whose reply was lost" |
| A fractional leverage is explained | "an isolated position takes more margin" |
| Refusals name their cause; a listed market; both pages in a halt; W6 | The tests of the same names |
| Markup in a client order id stays text | Markup in a relay's refusal. A market's name has only capitals and digits |

## Checks whose mechanism is gone

| Earlier test | Why, and what checks the promise now |
|---|---|
| The page needs the gateway's credentials | It has no gateway. The login tests of `wallet_round_trip.test.js` |
| The printed commands deposit and withdraw, and quote their input | The page does both itself. The round trip, and `wallet_faults.test.js` |
| The browser repeats an HTTP request | A browser repeats no WebSocket message, and Noise refuses a repeat |
| An earlier order with a typed id | The page allocates every id |
| No order until an outage is acknowledged | "after an absence longer than validators keep updates" |
| An unresolved order that release 0.5.0 stored | The new page has another origin, so it cannot read that storage. The upgrade steps say to read those notices first |
