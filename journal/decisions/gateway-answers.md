# What a bot concludes from the gateway's answers

The endpoints and events were compared with ccxt's parsers and with the request and response types of Binance's connector.
The test for each was what a bot does next, not whether the field names match.

| Answer of 0.3.0 | What a bot concluded | Now | Rejected |
|---|---|---|---|
| -1008 at a validator's refusal | Not executed, although another copy could execute | The request waits for the outcome or the proven drop | -1007 at once: true, but every overload would cause a round of queries |
| -1007 inside a batch | ccxt reads any element with a code as rejected | The whole reply is -1007 | A status `UNKNOWN`, which a test for "open" also reads as failure |
| -4116 while the first order is pending | The order exists, although it could still be dropped | The retry waits for that outcome | Sending the retry after a drop, which could put it behind a later cancel-all |
| `openOrders` without unconfirmed orders | An order that timed out is gone | They are listed | |
| A modify as a remaining size | The quantity bounds the fills | `AmendOrder` bounds the total | |
| `NEW` for a stop that is then refused | The position is guarded | If the cached mark is past the trigger, the reply waits for finality | Refusing from the cached mark, which is up to 500 ms old |
| One `ACCOUNT_UPDATE` per block | Funding that a fill settled was part of the trade | One event per cause | |

ccxt's `fetchTradingFees` takes only a tier number from the server and returns Binance's own table, so no reply can make it
right. The recipe replaces that method.

A run of 3,243 orders through 30 pauses of 30 to 900 ms, of the gateway's validator and in a third of them a second one, gave
3,174 acknowledgements that all executed and 69 refusals of which none did.

## Orders after a change of settings

`requires_predecessor` covers only the action just before. Chaining it through a batch would refuse an order because its
neighbour was refused. Repeating the change before each order could apply a change that the gateway had reported as dropped.
So the first order uses the flag, and later ones wait in a queue for the change's outcome, with every request behind them.

## Reads

Each balance or position request made a validator list all open orders. The gateway now asks for a summary, and concurrent
requests share one read. The two changes were measured together: 120 `positionRisk` requests at once, 4 local validators, a
shared 32-core machine, two runs each.

| | Open orders | Time to the last reply, ms | Validators' processor time, ms |
|---|---|---|---|
| 0.3.0 | 12,499 | 784, 2,064 | 650, 1,430 |
| Now | 10,016 | 28, 31 | 10, 10 |
