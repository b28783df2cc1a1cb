# Protective orders

**Problem.** Testers found two ways in which an accepted stop was lost ([X51](../bugs/x51-reversal-cancels-stop.md), [C57](../bugs/c57-switch-cancels-stop.md)). Both came from one design: a trigger order was an ordinary order with a delay. It met every check of a new order at the worst moment, had one attempt, and fell under every bulk cancel. So I listed every path that ends a trigger order.

| Way to end without closing | Now | Test in `ProtectiveOrder` |
|---|---|---|
| A reversal cancelled the orders of both sides | Only those of the old position | `AReversalEnds…` |
| A take-profit or stop fired before its entry filled | Dormant until there is a position | `ATakeProfitWaits…`, `AStopThatIsDue…` |
| A stop-limit's price was outside the band at firing | Trades within the band, and is tried again | `ALimitBeyondThePriceBand…` |
| The book was empty or thin within the slippage | The remainder is tried in every block | `AStopOutlastsAnEmptyBook…` |
| Match steps ran out | The same | `AStopContinuesPastTheMatchLimit` |
| A fill failed its margin check | The same | `AFillBeyondTheBankruptcyPrice…` |
| A stop-limit could not rest (order count, collateral, notional), so it did not even trade | Trades, and is tried again | `AStopLimitTradesWhenNoMoreOrdersMayRest` |
| `post_only` would cross, or `fok` could not fill or ran out of steps | Refused at placement. Stored ones execute as `gtc` | `ConditionsThatCould…`, `MigratedExchange` |
| A stop without reduce-only lacked margin or minimum notional, or its market was delisted | Becomes protective | `APlainStop…` |
| Stale mark, pause, or a mark that lags | Waited already; a remainder waits too | `AFiredStopWaits…` |
| A liquidation cancelled all orders, also for positions that survived it and for isolated ones | Kept | `ALiquidationKeeps…` |
| Lost collateral cancelled all trigger orders | Kept, unless the chain-wide table is crowded | `LostCollateral…` |
| A dead-man switch fired, waited for its turn, or refused a new stop | Only with the scope `all` | `ASwitchSpares…` |
| Minimum notional, self-trade, the cap on open interest | Never applied to a reduce-only taker | |
| The market was settled | Settlement closes the position | |

## Choices

**The remainder.** Resting it at its slippage limit, as CME's stop with protection does, needs no new state. But it gives the whole 5% to the first taker, and is left behind when the mark falls further. Leaving it in the price index would let 4,096 stops with a slippage of zero block a market's stops for ever. So remainders have a queue of their own, in which each attempt moves an order to the back. It gets 1,024 attempts and half of the trigger steps per block. With N remainders, each is tried once in N / 1,024 blocks, and again at its account's liquidation.

I also considered not firing until the order can trade. It still needs the queue for partial fills, so it adds a state and removes none.

**The listing.** A remainder is listed without its trigger, and a cancel-all of resting orders covers it. Clients move an order to their open orders at `OrderTriggeredEvent`, and must be able to cancel what they list.

**Dormant orders** stay in the price index under a key that no mark reaches. Final settlement then finds them with no second index.

**Collateral.** Never cancelling protective orders would let one deposit, moved from account to account, fill the table of 4,194,304 trigger orders. A cap per position would break ladders of stops. They are therefore cancelled only once the table is half full, and only from an account with over four times its limit, which is at least 65 orders. No test fills the table that far.

**The switch's encoding.** Stored blocks must decode as before, so the default scope has no byte, and `all` is a prefix that was an invalid option tag. A stored switch gets the default: a stop that survives costs less than one that is lost.

## Not covered

A limit `ioc` stop ends after one complete attempt, as its owner asked. A stop-limit's remainder that rests has had its attempt, and is an ordinary reduce-only order. A stop without reduce-only that has not fired is not protective, because two of them could open a position for a trader who is gone.
