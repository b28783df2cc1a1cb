# A gateway's lists of orders after a gap

**Problem.** A page has every row or is an error. After a gap the gateway has the open orders, the used ids and the statement's fills. [G75](../bugs/g75-lists-omit-rows.md) showed that these omit fired triggers and attached orders.

## Attached orders

An entry whose stop-loss the trader cancelled leaves exactly the traces of an entry without one.

| Option | Result |
|---|---|
| Fail only if the position ended in the gap | Passes the tester's case, and still omits an attached order that the trader cancelled |
| Record attached ids on the chain | Exact, but needs a new rule and does nothing for earlier orders. Not built |
| **Fail for any order of a gap whose attachments are unknown** | Never omits a row. One `acknowledgeOutage` lists the rest, which one cancelled order in the gap already required |

The tester's script for a recovered peg's price (G78) reads `allOrders` on a new journal without an acknowledgement. It now gets -1007, and passes with one added.

## Orders that the gateway learns of late

| Option | Result |
|---|---|
| Fail a page whose `endTime` is between the true and the listed time | With two busy clients nearly every `endTime` is, and a later one fails too |
| List the true time | Times then fall as ids rise, and paging by `startTime` skips rows |
| **Keep both times, and match either** | No omission. The row can be on two adjacent pages, with one id |

These were compared by reasoning, and only the chosen ones were built.
