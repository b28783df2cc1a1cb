// Candles and tickers come from the oracle's prices, and a book only from the configured reference venue.
import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { startFrameworkDevnet, waitForMessage } from "./framework_testing.js";
import { stopProcess } from "./gateway_devnet.js";
import { callUntilAnswered, openSocket } from "./order_testing.js";

const readPublic = async (gateway, target) => (await gateway.send("GET", `/fapi/v1/${target}`)).body;

test("market data", async (context) => {
  const { devnet, venue, gateway, counterparty, placeCounterOrder } = await startFrameworkDevnet(context);
  const [observer] = (await devnet.devnet.readNodes()).observers;

  await context.test("without a venue there is no book, and the error names the setting", async () => {
    for (const target of ["depth?symbol=BTCUSDC", "ticker/bookTicker"])
      assert.match((await readPublic(counterparty, target)).msg, /set reference_url/);
    await assert.rejects(openSocket(counterparty, "/ws/btcusdc@depth"), /400/);
  });

  await context.test("the depth is the venue's, which gets no credentials", async () => {
    await placeCounterOrder({ price: "99995" });
    const depth = await readPublic(gateway, "depth?symbol=BTCUSDC&limit=1");
    assert.deepEqual([depth.bids, depth.asks], [[venue.book.bids[0]], [venue.book.asks[0]]]);
    assert.equal(depth.referenceSymbol, "BTCUSDT");
    const tickers = await readPublic(gateway, "ticker/bookTicker");
    assert.deepEqual(
      tickers.map(({ symbol, bidPrice }) => [symbol, bidPrice]),
      [["BTCUSDC", "99990.0"]],
    );
    assert.match((await readPublic(gateway, "depth?symbol=ETHUSDC")).msg, /reference_url failed: status 400/);
    assert.ok(venue.requests.every(({ headers }) => !("x-mbx-apikey" in headers)));
  });

  await context.test("a snapshot and the stream's changes give the venue's book", async () => {
    const socket = await openSocket(gateway, "/ws/btcusdc@depth@100ms");
    const snapshot = await readPublic(gateway, "depth?symbol=BTCUSDC");
    const bids = new Map(snapshot.bids);
    let updateId = snapshot.lastUpdateId;
    // The second id is from a server that lags.
    for (const [lastUpdateId, levels] of [
      [
        200,
        [
          ["99991.0", "1"],
          ["99980.0", "7"],
        ],
      ],
      [150, [["99970.0", "1"]]],
    ]) {
      Object.assign(venue.book, { lastUpdateId, bids: levels });
      const event = await waitForMessage(socket, "the change", ({ u }) => u > updateId);
      assert.equal(event.pu, updateId);
      for (const [price, quantity] of event.b) Number(quantity) ? bids.set(price, quantity) : bids.delete(price);
      assert.deepEqual(bids, new Map(levels));
      updateId = event.u;
    }
    socket.close();
  });

  await context.test("a book that is crossed, not sorted or in other units is refused", async () => {
    const { bids, asks } = venue.book;
    const makeLevels = (...prices) => prices.map((price) => [price, "1"]);
    for (const [book, pattern] of [
      [{ bids: makeLevels("100011") }, /crossed or not sorted/],
      [{ bids: makeLevels("99.9"), asks: makeLevels("100.1") }, /units/],
      [{ asks: makeLevels("100020", "100010") }, /crossed or not sorted/],
    ]) {
      Object.assign(venue.book, { bids, asks }, book);
      const isRefused = async () => pattern.test((await readPublic(gateway, "depth?symbol=BTCUSDC")).msg);
      await waitUntil(`${pattern}`, isRefused);
    }
    Object.assign(venue.book, { bids: makeLevels("-1"), asks });
    await waitUntil("the ticker is omitted", async () => (await readPublic(gateway, "ticker/bookTicker")).length === 0);
    venue.book.bids = bids;
  });

  await context.test("a failed or malformed reply of the venue gives an error, not the last book", async () => {
    const waitForError = (pattern) =>
      waitUntil(`${pattern}`, async () => pattern.test((await readPublic(gateway, "depth?symbol=BTCUSDC")).msg));
    venue.book.asks = [["-1", "1"]];
    await waitForError(/needs lastUpdateId, bids and asks/);
    venue.status = 429;
    await waitForError(/status 429/);
  });

  await context.test("a new gateway has the candles and the ticker from before its start", async () => {
    for (const priceTicks of [1_010_000, 990_000, 1_002_000]) {
      await devnet.setPrice(0, priceTicks);
      await waitUntil("the observer has the price", async () => {
        const { candles } = await fetchJson(`${observer.http_url}/v1/explorer/candles?market=0&interval_ms=60000`);
        return candles.at(-1)?.close_ticks === priceTicks;
      });
    }
    const lateGateway = await devnet.startGateway(2);
    const candles = await readPublic(lateGateway, "klines?symbol=BTCUSDC&interval=1m&startTime=0");
    assert.equal(Math.max(...candles.map((candle) => candle[2])), 101_000);
    assert.equal(Math.min(...candles.map((candle) => candle[3])), 99_000);
    const { openPrice, highPrice, lowPrice, lastPrice, priceChangePercent, volume } = await readPublic(
      lateGateway,
      "ticker/24hr?symbol=BTCUSDC",
    );
    assert.deepEqual(
      [openPrice, highPrice, lowPrice, lastPrice, priceChangePercent, volume].map(Number),
      [100_000, 101_000, 99_000, 100_200, 0.2, 0],
    );
    assert.equal((await readPublic(lateGateway, "ticker/price"))[0].price, "100200.0");
    const socket = await openSocket(lateGateway, "/ws/btcusdc@ticker");
    const ticker = await waitForMessage(socket, "a ticker", Boolean);
    assert.deepEqual([ticker.o, ticker.h, ticker.l, ticker.c].map(Number), [100_000, 101_000, 99_000, 100_200]);
    socket.close();
    for (const interval of ["30m", "1w"]) {
      const candleSocket = await openSocket(lateGateway, `/ws/btcusdc@kline_${interval}`);
      const { k: event } = await waitForMessage(candleSocket, "a candle", Boolean);
      const [row] = await readPublic(lateGateway, `klines?symbol=BTCUSDC&interval=${interval}&startTime=${event.t}`);
      assert.deepEqual([event.t, event.o, event.h, event.l, event.c], row.slice(0, 5));
      candleSocket.close();
    }
  });

  await context.test("the observer refuses an interval that it does not have", async () => {
    for (const intervalMs of [0, 1_000, 61 * 60_000]) {
      const response = await fetch(`${observer.http_url}/v1/explorer/candles?market=0&interval_ms=${intervalMs}`);
      assert.match(await response.text(), /interval_ms must be/);
    }
  });

  const setPrices = async (...pricesTicks) => {
    const url = `${devnet.validators[0].http_url}/v1/markets`;
    for (const priceTicks of pricesTicks) {
      await devnet.setPrice(0, priceTicks);
      const hasPrice = async () => (await fetchJson(url)).markets[0].oracle_price_ticks === priceTicks;
      await waitUntil("the chain has the price", hasPrice);
    }
  };
  const assertExtremes = async (reader, high, low) => {
    const readUntilCurrent = (target) =>
      waitUntil(`${target} is current`, async () => {
        const reply = await readPublic(reader, target);
        return reply.code !== -1001 && reply;
      });
    const candles = await readUntilCurrent("klines?symbol=BTCUSDC&interval=1w&startTime=0");
    const ticker = await readUntilCurrent("ticker/24hr?symbol=BTCUSDC");
    // A gateway starts 6,144 blocks below the head, and must refuse both on a longer chain.
    if (candles.code === -1007 && ticker.code === -1007 && (await devnet.getHeight()) > 6_144) return;
    assert.equal(Math.max(...candles.map((candle) => candle[2])), high);
    assert.equal(Math.min(...candles.map((candle) => candle[3])), low);
    assert.deepEqual([ticker.highPrice, ticker.lowPrice].map(Number), [high, low]);
  };

  await context.test("without the observer, the gateway reads the prices from the validators", async () => {
    await stopProcess(observer);
    const candles = await callUntilAnswered(gateway, "GET", "klines", { symbol: "BTCUSDC", interval: "1m" });
    assert.equal(candles.at(-1)[4], "100200.0");
  });

  await context.test("G66: candles and tickers have the prices of blocks that the gateway missed", async () => {
    let lateGateway = await devnet.startGateway(3);
    await assertExtremes(lateGateway, 101_000, 99_000);

    process.kill(lateGateway.pid, "SIGSTOP");
    await setPrices(1_015_000, 1_002_000).finally(() => process.kill(lateGateway.pid, "SIGCONT"));
    const resumeTimeMs = Date.now();
    const hasLaterMark = async () => (await readPublic(lateGateway, "ticker/price"))[0]?.time > resumeTimeMs;
    await waitUntil("the gateway has a later mark", hasLaterMark);
    await assertExtremes(lateGateway, 101_500, 99_000);

    await stopProcess(lateGateway, "SIGKILL");
    await setPrices(988_000, 1_002_000);
    lateGateway = await devnet.startGateway(3);
    await assertExtremes(lateGateway, 101_500, 98_800);
  });
});
