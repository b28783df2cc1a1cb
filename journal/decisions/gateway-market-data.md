# Candles, tickers and books for bot frameworks

**Problem.** By their source, Freqtrade and Hummingbot do not start without `klines`, a ticker and a book, which the gateway refused. Freqtrade also needs hundreds of candles
at once, and a new gateway had only those since its start. A static trading page needs candles too, and has no gateway.

## Candles

| Option | For | Against |
|---|---|---|
| Only the gateway's samples | Existed | A strategy with 200 hourly candles waits 8 days. Nothing for the page |
| Each client scans the public results | Verifiable | 1.7 million blocks a day |
| The observer indexes them, and the gateway copies them at its start | Reads stay local | 499 candles of 15 minutes are more than its 3 days of minutes |
| **The observer indexes them, and the gateway asks on each request** | Any range, one source for both | The observer's word, and one request to it for each market |

The index has minutes, hours and days, so a reply reads at most 60 stored candles for each of its own. A stored candle has the heights of its open and its close. Adding a block
twice, or before its predecessor, then gives the same candle, and an observer that backfills its early history scans again without erasing anything. The scan shares its read of each
result with the index of addresses. The gateway joins its own samples to the observer's newest candle, and falls back to them when the observer fails.

## Books

A book made up around the mark would let every framework start, and would show liquidity that does not exist. So a book comes only from a venue that the trader names.

| Option | Against |
|---|---|
| Relay the venue's WebSocket stream | Needs a TLS WebSocket client, its reconnects and its gaps |
| **Poll its snapshot, and publish the differences** | One interval old (1 s by default), and 100 levels |

Replies and events come from the same snapshots, so `pu` always names the id that a client last saw. ccxt quotes Binance's rule that the first event has `U <= lastUpdateId <= u`, so `U` equals `pu`.

## What was checked

python-binance ran from its source, with `Client`, `AsyncClient` and the user stream. The three frameworks were only read. NautilusTrader's repository was too large to copy, so its
files were read one by one, in versions from 2022 to 2025, and the test requires the union of their fields. Its newer adapter in Rust was not read.
