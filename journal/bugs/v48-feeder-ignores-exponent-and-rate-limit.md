# V48: the feeder ignored exponents and rate limits

**Found by** an independent tester (a model), with a mock.

**How it showed.** Pyth's documented reply for 1,841.36 was fed as 184136023127. A reply of 429 with `Retry-After: 60` got 20 more requests in 10 s, for which Binance bans an address.

**Cause.** The feeder had no scaling and no backoff.

**Fix.** `exponent_pointer`, `multiplier` and `divisor_symbol` scale a price. Agreement does not catch a mistake that is made for every source, so two omissions are errors: a price with `expo` or `exponent` beside it and no `exponent_pointer`, and a factor such as 1000 in only one of the market's and the symbol's names and no `multiplier`.
`RequestBackoff` obeys `Retry-After` in seconds and in HTTP's three date formats, for every source on the host.

The limits in `docs/oracle.md` come from stored copies of Binance's `rest-api.md` and `enums.md` (December 2026), Bybit's `tickers.mdx`, Pyth's Hermes pages, and third parties' copies of OKX's page on tickers and Bybit's on limits. Bybit reports its limit with status 403 and demands 10 minutes, which a rule for 429 and 418 alone would have missed. No venue was contacted, so the example has run only against mocks of those formats.

**Tests.** The two tests "V48" of `tests/oracle_feeder.test.js`, and that of the example with 120 markets, fail with release 0.5.0. `RequestBackoffTest` checks each delay.

**Left.** A restart forgot a delay, until [V50](v50-feeder-restart-ends-rate-limit.md).
