// The oracle feeder against a devnet, with loopback servers that reply in the venues' documented formats.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { Devnet, runTuvaloToExit, sourceDirectory, tuvaloProgram, waitUntil } from "./harness/devnet.js";

const marketCount = 120;
let devnet;
let validators;
let configCount = 0;

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", marketCount, "--proof-profile", "none");
  ({ validators } = await devnet.readNodes());
});
after(() => devnet.stop());

const fetchMarkets = async () => (await (await fetch(`${validators[0].http_url}/v1/markets`)).json()).markets;
const fetchMetrics = async (url) => (await fetch(`${url}/metrics`)).text();

/** `getReply(path, response)` returns the JSON body. Returns the origin and each path's request count. */
async function startVenue(context, getReply) {
  const requestCounts = {};
  const server = createServer(async ({ url }, response) => {
    requestCounts[url] = (requestCounts[url] ?? 0) + 1;
    response.end(JSON.stringify(await getReply(url, response)));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return { origin: `http://127.0.0.1:${server.address().port}`, requestCounts };
}

async function writeConfig(text, { index, http_url, operator_url } = validators[0]) {
  const path = join(devnet.scratchDirectory, `feeder-${++configCount}.toml`);
  const tokenFile = `${devnet.directory}/validator-${index}/keys/operator.token`;
  const header = `validator_url = "${http_url}"\noperator_url = "${operator_url}"\ntoken_file = "${tokenFile}"`;
  await writeFile(path, `${header}\nsource_timeout_ms = 4000\n${text}`);
  return path;
}

const runOnce = async (text) => runTuvaloToExit(["oracle-feeder", "--once", "--config", await writeConfig(text)]);

async function startFeeder(context, text, validator) {
  const path = await writeConfig(`interval_ms = 20\n${text}`, validator);
  const feeder = spawn(tuvaloProgram, ["oracle-feeder", "--config", path], { stdio: "ignore" });
  const exit = once(feeder, "exit");
  context.after(() => feeder.kill("SIGKILL") && exit);
}

/** One source per name, at `origin/NAME`, with the price of BTCUSDC. */
function formatSources(origin, names, fieldKeys = 'pointer = "/price"', sourceKeys = "") {
  const prices = `prices = [{ market = "BTCUSDC", max_unchanged_ms = 0, ${fieldKeys} }]`;
  return names
    .map((name) => `[[sources]]\nname = "${name}"\nurl = "${origin}/${name}"\n${sourceKeys}\n${prices}\n`)
    .join("");
}

test("V46: two sources that disagree set no price, and three outvote the wrong one", async (context) => {
  const prices = { "/a": 100, "/b": 100.2, "/wrong": 100_000 };
  const { origin } = await startVenue(context, (path) => ({ price: prices[path] }));
  for (const names of [
    ["a", "wrong", "down"],
    ["wrong", "down"],
  ]) {
    const { exitCode, output, errors } = await runOnce(formatSources(origin, names));
    assert.deepEqual([exitCode, output], [1, ""]);
    assert.match(errors, /market BTCUSDC: no majority of its sources agrees.*wrong 100000\)/);
  }
  const { output, errors } = await runOnce(formatSources(origin, ["a", "b", "wrong"]));
  assert.equal(output, "BTCUSDC 100.2\n");
  assert.match(errors, /source wrong, market BTCUSDC: it is over max_deviation_bps 100/);
});

test("V46, V47: an unsafe configuration is refused with its cause", async () => {
  const formatPair = (...keys) => formatSources("http://127.0.0.1:1", ["a", "b"], ...keys);
  const cases = [
    [formatSources("http://127.0.0.1:1", ["a"]), /market BTCUSDC has only source a, but min_source_count 2/],
    [`min_source_count = 1\n${formatPair()}`, /min_source_count is 1, so one wrong source/],
    [`min_source_count = 3\n${formatPair()}`, /has only source a and source b/],
    [`max_deviation_bps = 5000\n${formatPair()}`, /max_deviation_bps: 5000 is outside the range 1 to 1000/],
    [formatPair().replace('/b"', '/a"'), /sources a and b both read market BTCUSDC from 127.0.0.1/],
    [formatPair().replace('"b"', '"a"'), /two sources have the name a/],
    [formatPair('pointer = "/1/price"'), /"\/1\/price" selects by array index.*symbol_pointer and symbol/],
    [formatPair(undefined, 'rows_pointer = "/data/0"'), /"\/data\/0" selects by array index/],
    [formatPair(undefined, 'symbol_pointer = "/symbol"'), /source a, market BTCUSDC: symbol is missing/],
    [formatPair('pointer = "price"'), /"price" does not start with \//],
    [formatPair('symbol = "BTC"'), /pointer is missing/],
    [formatPair('pointer = "/price", symbol = "1000BTC"'), /set multiplier/],
    [formatPair('pointer = "/price", symbol = "1MBTC"'), /set multiplier/],
    [formatPair('pointer = "/price", symbol = "kBTC"'), /set multiplier/],
    [formatPair('pointer = "/price", multiplier = 0'), /multiplier 0 is not positive/],
    [formatPair('pointer = "/price", multiplier = nan'), /multiplier: expected a finite number/],
  ];
  for (const [text, pattern] of cases) assert.match((await runOnce(text)).errors, pattern);
});

test("V47: a price follows its symbol through changes of the rows", async (context) => {
  const [first, own, last] = [
    ["AAA", 5],
    ["BTC", 100],
    ["ZZZ", 75],
  ].map(([symbol, price]) => ({ symbol, price }));
  let rows;
  const { origin } = await startVenue(context, () => rows);
  const sources = formatSources(origin, ["a", "b"], 'pointer = "/price", symbol = "BTC"', 'symbol_pointer = "/symbol"');
  for (rows of [[first, own, last], [own, last], [last, null, first, own], own])
    assert.equal((await runOnce(sources)).output, "BTCUSDC 100.0\n");
  for (rows of [[first, last], [own, own], last]) {
    const { output, errors } = await runOnce(sources);
    assert.equal(output, "");
    assert.match(errors, /the reply has [02] rows with symbol "BTC"/);
  }
  rows = { result: { ZZZ: { c: ["75", "1"] }, XBT: { c: ["101", "1"] } } };
  const keyedSources = formatSources(
    origin,
    ["a", "b"],
    'pointer = "/c/0", symbol = "XBT"',
    'rows_pointer = "/result"',
  );
  assert.equal((await runOnce(keyedSources)).output, "BTCUSDC 101.0\n");
});

test("V48: a price is scaled by its exponent and its multiplier", async (context) => {
  const price = { price: "184136023127", expo: -8 };
  const { origin } = await startVenue(context, () => ({ parsed: [{ id: "ff61", price }], price: "0.1234" }));
  const rowKeys = 'rows_pointer = "/parsed"\nsymbol_pointer = "/id"';
  const runPyth = (keys) =>
    runOnce(formatSources(origin, ["a", "b"], 'pointer = "/price/price", symbol = "ff61"', keys));
  assert.equal((await runPyth(`${rowKeys}\nexponent_pointer = "/price/expo"`)).output, "BTCUSDC 1841.4\n");
  const unscaled = await runPyth(rowKeys);
  assert.equal(unscaled.output, "");
  assert.match(unscaled.errors, /set exponent_pointer = "\/price\/expo"/);
  price.expo = null;
  assert.match((await runPyth(`${rowKeys}\nexponent_pointer = "/price/expo"`)).errors, /is not an integer/);
  const scaled = await runOnce(formatSources(origin, ["a", "b"], 'pointer = "/price", multiplier = 1000'));
  assert.equal(scaled.output, "BTCUSDC 123.4\n");
});

test("V48: a rate-limited source gets no further request, the others feed on, and the metrics show it", async (context) => {
  const limits = {
    "/seconds": [429, { "Retry-After": "600" }],
    "/date": [429, { "Retry-After": new Date(Date.now() + 600_000).toUTCString() }],
    "/banned": [418, {}],
  };
  const { origin, requestCounts } = await startVenue(context, (path, response) => {
    if (limits[path]) response.writeHead(...limits[path]);
    return { price: 100 };
  });
  await startFeeder(context, formatSources(origin, ["a", "b", "seconds", "date", "banned"]));
  await waitUntil("50 rounds have run", () => requestCounts["/a"] >= 50);
  for (const path of Object.keys(limits)) assert.equal(requestCounts[path], 1, path);
  const metrics = await fetchMetrics(validators[0].operator_url);
  assert.match(metrics, /^tuvalo_oracle_failed_sources 3$/m);
  assert.match(metrics, /^tuvalo_oracle_degraded_markets 1$/m);
  assert.doesNotMatch(await fetchMetrics(validators[0].http_url), /tuvalo_oracle_failed_sources/);
});

test("V49: a wrong source cannot join a frozen one that was down during the move", async (context) => {
  // One price per round. The last one repeats.
  const prices = { "/frozen": [100, null, 100], "/live": [100, 110, 110], "/wrong": [100, 110, 100] };
  const { origin, requestCounts } = await startVenue(context, (path) => ({
    price: prices[path][Math.min(requestCounts[path], 3) - 1],
  }));
  await startFeeder(context, formatSources(origin, ["frozen", "live", "wrong"]));
  await waitUntil("3 rounds have ended", () => requestCounts["/live"] > 3);
  // A price of 100 would make "live" a failed source.
  assert.match(await fetchMetrics(validators[0].operator_url), /^tuvalo_oracle_failed_sources 0$/m);
});

test("V49, V50: a restart gives no outlier its vote back, and ends no rate limit", async (context) => {
  const prices = { "/frozen": 100, "/live": 110, "/wrong": 110 };
  const { origin, requestCounts } = await startVenue(context, (path, response) => {
    if (path === "/banned") response.writeHead(418, { "Retry-After": "600" });
    return { price: prices[path] };
  });
  const path = await writeConfig(formatSources(origin, ["frozen", "live", "wrong", "banned"]));
  const runRound = async () => (await runTuvaloToExit(["oracle-feeder", "--once", "--config", path])).output;
  assert.equal(await runRound(), "BTCUSDC 110.0\n");
  prices["/wrong"] = 100;
  const outputs = [await runRound(), await runRound()];
  assert.deepEqual([outputs, requestCounts["/banned"]], [["", ""], 1]);
  prices["/frozen"] = 110;
  assert.equal(await runRound(), "BTCUSDC 110.0\n");
});

/**
 * Runs a feeder with the default `max_unchanged_ms`, and returns its price for each element of `rounds`, or undefined.
 * An element maps source names to prices. A number varies by less than a tick per reply, and a string is frozen.
 */
async function collectFedPrices(context, rounds) {
  const posts = [];
  let replyCount = 0;
  const { origin } = await startVenue(context, async (path, response) => {
    // The feeder may be killed in the middle of a request.
    if (path === "/v1/oracle") return posts.push(await json(response.req).catch(() => undefined));
    const price = rounds[posts.length]?.[path.slice(1)];
    return { price: typeof price === "number" ? price + ++replyCount * 1e-6 : price };
  });
  const sources = formatSources(origin, Object.keys(rounds[0])).replaceAll("max_unchanged_ms = 0, ", "");
  await startFeeder(context, sources, { ...validators[0], operator_url: origin });
  await waitUntil(`${rounds.length} rounds have ended`, () => posts.length >= rounds.length);
  return posts.slice(0, rounds.length).map(({ prices: [price] }) => price && price.price_ticks / 10);
}

test("V52: two sources that freeze together do not outvote a live one", async (context) => {
  const prices = await collectFedPrices(context, [
    ...Array(2).fill({ a: 100, b: 100, live: 100 }),
    ...[100, 104, 107, 110].map((live) => ({ a: "100", b: "100", live })),
  ]);
  assert.equal(prices[1], 100);
  assert.deepEqual(prices.slice(3), [undefined, undefined, undefined]);
});

test("V52: a source that froze during its outage forms no majority with a wrong one", async (context) => {
  const prices = await collectFedPrices(context, [
    ...Array(2).fill({ frozen: 100, live: 100, wrong: 100 }),
    { frozen: null, live: 110, wrong: 110 },
    ...Array(3).fill({ frozen: "105", live: 110, wrong: 105 }),
  ]);
  assert.deepEqual(prices.slice(1, 3), [100, 110]);
  assert.deepEqual(prices.slice(3), [undefined, undefined, undefined]);
});

test("V61: two sources that freeze in a spike do not outvote one that returns from it", async (context) => {
  for (const liveInSpike of [100, null]) {
    const prices = await collectFedPrices(context, [
      ...Array(2).fill({ a: 110, b: 110, live: 110 }),
      { a: "100", b: "100", live: liveInSpike },
      ...Array(3).fill({ a: "100", b: "100", live: 110 }),
    ]);
    assert.deepEqual(prices.slice(1), [110, 100, undefined, undefined, undefined]);
  }
});

test("V53: Retry-After applies to a 429 whose body is oversized or stalls", async (context) => {
  const { origin, requestCounts } = await startVenue(context, (path, response) => {
    if (path === "/a" || path === "/b") return { price: 100 };
    // The body of "/stalled" is shorter than its Content-Length.
    response.writeHead(429, { "Retry-After": "600", ...(path === "/stalled" && { "Content-Length": "1000" }) });
    return path === "/oversized" ? "x".repeat(9 * 2 ** 20) : {};
  });
  const path = await writeConfig(formatSources(origin, ["a", "b", "complete", "oversized", "stalled"]));
  for (let round = 0; round < 2; ++round) await runTuvaloToExit(["oracle-feeder", "--once", "--config", path]);
  assert.deepEqual([requestCounts["/a"], requestCounts["/complete"]], [2, 1]);
  for (const name of ["/oversized", "/stalled"]) assert.equal(requestCounts[name], 1, name);
});

test("the example configuration feeds 120 markets with one request per venue and round", async (context) => {
  const coins = (await fetchMarkets()).map(({ name }) => name.replace(/USDC$/, ""));
  assert.equal(coins.length, marketCount);
  const getUsd = (index) => 2_000 + 10 * index;
  let replyCount = 0;
  // USDT is worth 0.80 USDC. Each reply has another order, and moves each price by less than a tick.
  const listRows = (separator, formatRow) => {
    const offset = ++replyCount * 1e-6;
    const rows = coins.map((coin, index) => [coin, getUsd(index) * 1.25 + offset]).concat([["USDC", 1.25]]);
    rows.push(...rows.splice(0, replyCount % rows.length));
    return rows.map(([coin, price]) => formatRow(`${coin}${separator}USDT`, price.toFixed(8)));
  };
  const replies = {
    "/api/v3/ticker/price": () => listRows("", (symbol, price) => ({ symbol, price })),
    "/api/v5/market/tickers?instType=SPOT": () => ({
      code: "0",
      data: listRows("-", (instId, last) => ({ instType: "SPOT", instId, last, ts: `${Date.now()}` })),
    }),
    "/v5/market/tickers?category=spot": () => ({
      retCode: 0,
      result: { category: "spot", list: listRows("", (symbol, lastPrice) => ({ symbol, lastPrice })) },
    }),
  };
  const { origin, requestCounts } = await startVenue(context, (path) => replies[path]());
  const example = await readFile(join(sourceDirectory, "config/oracle-feeder.toml"), "utf8");
  const text = example
    .replaceAll(/^(validator_url|operator_url|token_file|source_timeout_ms) .*$/gm, "")
    .replaceAll(/https:\/\/[^/]+/g, origin)
    .replaceAll(/^.*"(ETH|SOL)USDC".*$/gm, "")
    .replaceAll(/^.*"BTCUSDC".*$/gm, (line) => coins.map((coin) => line.replaceAll("BTC", coin)).join("\n"));
  const { exitCode, output } = await runOnce(text);
  assert.equal(exitCode, 0);
  assert.equal(output, coins.map((coin, index) => `${coin}USDC ${getUsd(index)}.0\n`).join(""));
  // The second round dates the prices that have no timestamp.
  assert.deepEqual(Object.values(requestCounts), [2, 2, 2]);

  for (const validator of validators) await startFeeder(context, text.replace(/^interval_ms.*$/m, ""), validator);
  await waitUntil("every mark has its price", async () =>
    (await fetchMarkets()).every((market, index) => market.oracle_price_ticks === getUsd(index) * 10),
  );
  await waitUntil("no source has failed", async () =>
    /failed_sources 0\n[^]*degraded_markets 0\n/.test(await fetchMetrics(validators[0].operator_url)),
  );
});
