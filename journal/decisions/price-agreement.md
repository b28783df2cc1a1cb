# When price sources agree

## Problem

One wrong source moved a mark to 500 times the price ([V46](../bugs/v46-feeder-averages-conflicting-sources.md)). The rule must hold with any number of sources up, down or frozen.

## Options

The figures are each rule's worst case with one wrong source, by reasoning. None comes from recorded prices.

| Rule | Two of three sources up | One up |
|---|---|---|
| Median, with the mean of two (0.5.0) | Unbounded | Unbounded |
| Require three answers | No price, so any outage makes every market stale | No price |
| Limit each step from the last price | Unbounded over time, and a real crash is reported late | The same |
| Two within 1%, and their mean | The wrong source moves the mark by 0.5% at will, which is 25% of the margin at 50x | No price |
| **Two within 1% of the median that is nearest to the last price** | The mark moves only toward the right source, and lags it by at most 1% | No price |

With an even count, every value between the middle two is a median. Taking the one nearest to the last price costs nothing, and makes the mark wait for both sources.

## What the first design missed

- A frozen source counts as live for 60 s. In that time one wrong source could match it, and take the mark back to the old price. So an outlier has no vote while it repeats its value.
- Two pairs of one venue, such as its USDT and USDC pairs, would be two votes. So the sources of a market must have different hosts.
- An option for a single source was considered, for firms that aggregate prices themselves. The example in the docs of 0.5.0 spelled out `min_source_count = 1`, so copied files would have stayed unsafe. Such a firm posts to `/v1/oracle` itself.

## Limits

Two sources that freeze together outvote a live third for up to `max_unchanged_ms`. The mark then stays where it was. Letting the live one win would let one wrong source move or halt any quiet market.

The default of 1% is a judgement. In a crash, venues may diverge further, and the market is then stale until two agree.

## Alerts

The feeder sends two counts with its prices, and the validator exports them on the operator listener. A listener of the feeder's own would give labels per source, but needs a port and a scrape job, so the alert would be off by default.

## Details as of release 0.6.0

Frozen sources never outvote a live one. A source counts against a dissenting one only once it has changed, in price or timestamp, since that one took
its price. An outage of the dissenter, or its move by more than `max_deviation_bps`, starts this anew. So in a quiet market a wrong source withholds the price until two
others change. `time_pointer` shortens that wait.

A source whose last price was outside `max_deviation_bps` has no vote until its price changes, or the others return to it. That holds
through an outage of the source and a restart of the feeder.

| Venue | Its limit per address | The feeder's share |
|---|---|---|
| Binance spot | Request weight 6,000 a minute; the list of prices has weight 4 | 8% |
| OKX | 20 requests in 2 s | 20% |
| Bybit | 600 requests in 5 s | 2% |
| Pyth's public Hermes | 30 requests in 10 s | 67% |
