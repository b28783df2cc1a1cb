# What a gateway's lists say about rows that it lacks

**Problem.** A new journal listed the rows since its first start as if they were all ([G43](../bugs/g43-new-journal-omits-earlier-rows.md)).

| Option for the past of a new journal | For | Against |
|---|---|---|
| Replay validators' updates from height 0 | Whole orders, without an observer | Only as far as validators keep updates, so an older account has a gap anyway, and finding it takes the SDK 5 s or more. The gateway takes no cancel until it has replayed hours of a maker's updates. Not built |
| Start from the snapshot, and make the past a gap that the statement fills | Starts as before. One mechanism for new, deleted and restored journals | Needs an observer. Orders without fills stay unknown |

The second was chosen. A restored journal has a height, and replays what validators hold from there.

**A long statement.** The recovery is one journal record, and a maker's statement has millions of entries. The record keeps the newest 200,000, and
the other fills of their orders, whose sizes would otherwise be wrong. The rest count as evicted. The old code reopened each recovered order by a
search from the end of a list, which is quadratic for a whole history. It now sets the status in place.

**Journals of releases up to 0.4.0** counted their rows from 1. An earlier row would get a higher id from the chain, and a bot's `fromId` cursor
would take it for a new trade. Such rows count as evicted too.

**Evictions are tracked per market.** With one range, a maker that evicts in one market would get an error for every short page of another.

**Acknowledgement.** `acknowledgeOutage` covers what is missing when it is sent. A standing permission would turn the error off for good.

**Market data.** Candles and funding rates fail if the request's range reaches a time that the gateway lacks. A request for the newest candles does not: it names no range, and
each row has its time.
