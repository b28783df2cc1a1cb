# Refusing unknown input

## Problem

A misspelled field became a different order ([C56](../bugs/c56-unknown-fields-ignored.md)). A check per function would be forgotten for the next function.

## The TypeScript SDK

| Option | Result |
|---|---|
| Make every `encode` strict | Internal code encodes supersets of messages, and would pay for the check on every frame |
| A schema library | A second description of every action beside the codec, and a dependency in a package that holds keys |
| **The codec is strict for actions, and `checked` wraps every public function** | An action's fields have one list. `objectOf<T>` does not compile unless it lists every field of `T`, and a test calls every export |

Queueing 100,000 orders took 2.6, 2.1 and 1.9 µs of processor time each before, and 3.7, 2.3 and 2.4 µs after (alternating runs, the best of seven batches, on a busy
shared machine). Signing one takes 25 µs.

Three exceptions are deliberate. `cancelOrder` takes a whole valid order, because `cancelOrder(entry.order)` is natural and a cancel that throws leaves risk open. `close` never throws.
A function of one parameter takes the index and array that `map` adds. The methods of `ChainVerifier`, and the value of `encode`, take only what the SDK has decoded, and are not checked for further fields.

## The gateway

Recording which parameters a handler reads needs no list, but handlers read some after a wait, when the order may have left. So one table lists each route's
names, and the router checks it before any handler runs. A route that the table lacks takes none. The names were compared with those of Binance's JavaScript connector.

The first rule for `orderId` beside a client order id refused any mismatch. A trading framework may send a name of its own for an order that it did not place, and its cancel would then fail. Only the name of another order is refused.

## The nodes' APIs

`add_route` requires the list of names. The explorer's static files still take any query.
