// On a chain that is longer than a gateway reads back, earlier candles come from the observer or are refused.
import assert from "node:assert/strict";
import { readFile, rm, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { Devnet, waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";

// PriceFollower::initial_block_count.
const initialBlockCount = 6_144;
const minuteMs = 60_000;
const timeoutMs = 600_000;

test("candles on a long chain", async (context) => {
  const devnet = await Devnet.start(
    ...["--validators", 1, "--observers", 2, "--traders", 1, "--markets", 1, "--proof-profile", "none"],
    ...["--set-chain", "block_interval_ms=10"],
  );
  context.after(() => devnet.stop());
  const { validators, observers } = await devnet.readNodes();
  const cluster = Object.assign(new GatewayDevnet(), { devnet, validators });
  // The gateway's `observer_url` names the first.
  const [observer, referenceObserver] = observers;

  const waitForCandles = (node, description, isExpected) => {
    const readCandles = async () => {
      const reply = await fetchJson(`${node.http_url}/v1/explorer/candles?market=0&interval_ms=${minuteMs}`);
      return reply && isExpected(reply) && reply;
    };
    return waitUntil(description, readCandles, timeoutMs);
  };
  const setPrice = async (priceTicks) => {
    await cluster.setPrice(0, priceTicks);
    const hasPrice = ({ candles }) => candles.at(-1)?.close_ticks === priceTicks;
    return (await waitForCandles(referenceObserver, `the price is ${priceTicks}`, hasPrice)).candles;
  };
  const stopObserver = async () => stopProcess((await devnet.readNodes()).observers[0]);

  // The observer has an earlier minute, and then misses the highest price.
  await waitForCandles(observer, "the observer has a candle", ({ candles }) => candles.length > 0);
  await devnet.advanceClocks(120);
  await cluster.waitForHeight((await cluster.getHeight()) + 20);
  await waitForCandles(observer, "the observer has restarted", Boolean);
  await stopObserver();
  const startTime = (await setPrice(1_010_000)).find((candle) => candle.high_ticks === 1_010_000).time_ms;
  await setPrice(1_000_000);
  const startHeight = (await cluster.getHeight()) + 20;
  const isLongEnough = async () => (await cluster.getHeight()) > startHeight + initialBlockCount + 20;
  await waitUntil("the gateway's first block follows those prices", isLongEnough, timeoutMs);

  const gateway = await cluster.startGateway(0);
  const readUntil = (target, isAnswer) => {
    const readReply = async () => {
      const { body } = await gateway.send("GET", `/fapi/v1/${target}`);
      return isAnswer(body) && body;
    };
    return waitUntil(`${target} is answered`, readReply, timeoutMs);
  };
  const targets = [`klines?symbol=BTCUSDC&interval=1m&startTime=${startTime}`, "ticker/24hr?symbol=BTCUSDC"];
  const assertRefusals = async () => {
    for (const target of targets) {
      const reply = await readUntil(target, ({ code }) => code !== -1001);
      assert.equal(reply.code, -1007, JSON.stringify(reply));
      assert.match(reply.msg, /has no candles/);
    }
  };
  const restartObserver = async (config, removedPath, firstHeight) => {
    await writeFile(observer.config_file, config);
    await rm(join(dirname(observer.config_file), removedPath), { recursive: true });
    const { indexed_time_ms: timeMs } = await waitForCandles(referenceObserver, "the reference answers", Boolean);
    await devnet.runCommand("start");
    const isCurrent = (reply) => reply.first_height === firstHeight && reply.indexed_time_ms >= timeMs;
    await waitForCandles(observer, `the observer has the prices from height ${firstHeight}`, isCurrent);
  };
  const originalConfig = await readFile(observer.config_file, "utf8");

  await context.test("without an observer, earlier candles and the ticker are refused", assertRefusals);

  await context.test("G70: so they are with an observer whose older candles precede a gap", async () => {
    const upstream = `[[upstreams]]\nurl = "${referenceObserver.http_url}"\n`;
    await restartObserver(
      `start_height = ${startHeight}\n${originalConfig}\n${upstream}`,
      "data/index/tags",
      startHeight,
    );
    await assertRefusals();
  });

  await context.test("an observer with every block supplies the earlier prices", async () => {
    await stopObserver();
    await restartObserver(originalConfig, "data", 1);
    const expected = await waitForCandles(referenceObserver, "the reference answers", Boolean);
    const expectedRows = expected.candles
      .filter((candle) => candle.time_ms >= startTime)
      .map((candle) => [candle.time_ms, candle.open_ticks, candle.high_ticks, candle.low_ticks, candle.close_ticks]);
    const rows = await readUntil(targets[0], (reply) => reply.length >= expectedRows.length);
    const toTicks = ([timeMs, ...prices]) => [timeMs, ...prices.slice(0, 4).map((price) => price * 10)];
    assert.deepEqual(rows.slice(0, expectedRows.length).map(toTicks), expectedRows);
    const ticker = await readUntil(targets[1], ({ code }) => code === undefined);
    assert.deepEqual([ticker.highPrice, ticker.lowPrice].map(Number), [101_000, 100_000]);
  });
});
