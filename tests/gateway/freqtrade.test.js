// The ccxt calls of Freqtrade's Binance exchange in futures mode, and what it reads of their results, by its source at
// commit f374f4cd6. They go through ccxt for JavaScript with the example configuration. Freqtrade does not run here.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import ccxt from "ccxt";

import { waitUntil } from "../harness/devnet.js";
import { startFrameworkDevnet } from "./framework_testing.js";

const PAIR = "BTC/USDC:USDC";

function assertNumbers(object, names) {
  for (const name of names.split(" ")) assert.ok(Number.isFinite(object[name]), `${name} in ${JSON.stringify(object)}`);
}

test("Freqtrade", async (context) => {
  const { gateway, placeCounterOrder } = await startFrameworkDevnet(context);
  const example = await readFile(new URL("../../examples/freqtrade/config.json", import.meta.url), "utf8");
  const { exchange: settings } = JSON.parse(example.replaceAll("http://127.0.0.1:8470", gateway.url));
  const config = { apiKey: gateway.api_key, secret: gateway.api_secret, options: { defaultType: "swap" } };
  const exchange = new ccxt[settings.name](ccxt.deepExtend(config, settings.ccxt_config));
  const startTime = Date.now() - 60_000;

  await context.test("starts", async () => {
    const market = (await exchange.loadMarkets())[PAIR];
    assert.deepEqual(
      [market.active, market.swap, market.linear, market.quote, market.contractSize],
      [true, true, true, "USDC", 1],
    );
    assertNumbers(
      { ...market.precision, cost: market.limits.cost.min, minAmount: market.limits.amount.min },
      "amount price cost minAmount",
    );
    assert.ok(Math.abs((await exchange.fetchTime()) - Date.now()) < 60_000);
    assert.equal((await exchange.fapiPrivateGetPositionSideDual()).dualSidePosition, false);
    assert.equal((await exchange.fapiPrivateGetMultiAssetsMargin()).multiAssetsMargin, false);
    const [tier] = (await exchange.fetchLeverageTiers())[PAIR];
    assertNumbers(
      { ...tier, cum: Number(tier.info.cum) },
      "minNotional maxNotional maintenanceMarginRate maxLeverage cum",
    );
    assertNumbers((await exchange.fetchBalance()).USDC, "free used total");
    assert.deepEqual(await exchange.fetchPositions(), []);
  });

  await context.test("reads candles and prices", async () => {
    for (const [since, parameters] of [
      [undefined, {}],
      [Date.now() - 499 * 300_000, {}],
      [undefined, { price: "mark" }],
    ]) {
      const candles = await waitUntil("a candle", async () =>
        (await exchange.fetchOHLCV(PAIR, "5m", since, 499, parameters)).at(-1),
      );
      assert.deepEqual(candles.slice(1), [100_000, 100_000, 100_000, 100_000, 0]);
    }
    assert.equal((await exchange.fetchTickers())[PAIR].last, 100_000);
    assert.equal((await exchange.fetchBidsAsks())[PAIR].bid, 99_990);
    assert.deepEqual((await exchange.fetchL2OrderBook(PAIR, 5)).asks[0], [100_010, 3]);
  });

  // It sets both before each order, also while a position is open.
  const prepareLeverage = async () => {
    await exchange.setMarginMode("isolated", PAIR);
    await exchange.setLeverage(3, PAIR);
  };

  await context.test("enters, protects and exits a trade", async () => {
    await placeCounterOrder({ side: "SELL", price: "100010" });
    await prepareLeverage();
    const { id } = await exchange.createOrder(PAIR, "limit", "buy", 0.01, 100_010);
    const entry = await exchange.fetchOrder(id, PAIR);
    assert.deepEqual([entry.status, entry.filled, entry.remaining, entry.average], ["closed", 0.01, 0, 100_010]);
    const [trade] = await exchange.fetchMyTrades(PAIR, startTime);
    assert.deepEqual([trade.order, trade.fee.currency, trade.fee.cost], [id, "USDC", 0.450045]);
    const [position] = await exchange.fetchPositions([PAIR]);
    assert.equal(position.side, "long");
    assertNumbers(position, "contracts initialMargin liquidationPrice unrealizedPnl");

    await prepareLeverage();
    const protection = { stopPrice: 95_000, reduceOnly: true, workingType: "MARK_PRICE" };
    const stop = await exchange.createOrder(PAIR, "stop_market", "sell", 0.01, undefined, protection);
    assert.equal((await exchange.fetchOrder(stop.id, PAIR, { stop: true })).status, "open");
    await exchange.cancelOrder(stop.id, PAIR, { stop: true });

    await placeCounterOrder({ price: "99990" });
    const exit = await exchange.createOrder(PAIR, "market", "sell", 0.01, undefined, { reduceOnly: true });
    assert.equal((await exchange.fetchOrder(exit.id, PAIR)).status, "closed");
    assert.ok(Array.isArray(await exchange.fetchFundingHistory(PAIR, startTime, 1000)));
    await assert.rejects(exchange.cancelOrder(id, PAIR), ccxt.InvalidOrder);
  });
});
