// readStatement in a market without fees, where a fill need not change the balance.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { decode, deriveKeys, encode, generatePhrase, readStatement } from "@tuvalo/sdk";

import { Devnet, runTuvalo, waitUntil } from "../../../tests/harness/devnet.js";
import { IndexSummary, LookupReply } from "../dist/schema/statement.js";
import { connectTrader, expiryBlocks, readKeys, submitUntilSaved } from "./support.js";

test("C12: an epoch's last fill that an observer omits shows in the next position", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "tuvalo-test-"));
  context.after(() => rm(directory, { recursive: true }));
  const market = {
    market: 0,
    initial_price: 100,
    tick_lot_value: 1e6,
    initial_margin_bps: 1000,
    maintenance_margin_bps: 500,
  };
  const header = { type: "header", version: 1, traders: 2, initial_balance: 1e9, markets: [market] };
  const traceFile = join(directory, "trace.jsonl");
  await writeFile(traceFile, `${JSON.stringify(header)}\n`);
  const devnet = await Devnet.start("--trace", traceFile, "--epoch-blocks", 200, "--proof-profile", "none");
  context.after(() => devnet.stop());
  const { chain_id: chainId, observers } = await devnet.readNodes();
  const keys = await readKeys(devnet, 0);
  const buyer = await connectTrader(context, devnet, keys);
  const seller = await connectTrader(context, devnet, await readKeys(devnet, 1));
  const readFrom = (observerUrl, options) =>
    readStatement({ chainId, observerUrl, viewerKey: keys.viewerKey, provesCompleteness: false, ...options });
  let clientOrderId = 0n;
  const fills = await waitUntil("fills lie in two epochs", async () => {
    const order = { clientOrderId: ++clientOrderId, market: 0, price: 100n, size: 1n };
    const { epoch } = buyer.getStatus();
    if (clientOrderId > 1n) await waitUntil("the epoch has ended", () => buyer.getStatus().epoch > epoch);
    await submitUntilSaved(() => seller.placeOrder({ ...order, side: "sell" }, expiryBlocks));
    const { height } = await submitUntilSaved(() => buyer.placeOrder({ ...order, side: "buy" }, expiryBlocks));
    const { entries } = await waitUntil("the observer has the fill", async () => {
      const statement = await readFrom(observers[0].http_url);
      return statement.height >= height && statement;
    });
    const found = entries.filter(({ kind }) => kind === "fill");
    return found[0].epoch < found.at(-1).epoch && found;
  });

  const proofTargets = [];
  let omittedHeights = [fills.at(-2).height];
  const proxy = createServer(async (request, response) => {
    if (request.url.startsWith("/v1/raw/buckets")) proofTargets.push(request.url.replace(/&count.*/, ""));
    const body = request.method === "POST" ? Buffer.concat(await request.toArray()) : undefined;
    const upstream = await fetch(observers[0].http_url + request.url, { method: request.method, body });
    const bytes = new Uint8Array(await upstream.arrayBuffer());
    const isKept = (proven) => !omittedHeights.includes(proven.header.height);
    response.end(body === undefined ? bytes : encode(LookupReply, decode(LookupReply, bytes).filter(isKept)));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const proxyUrl = `http://127.0.0.1:${proxy.address().port}`;
  await assert.rejects(readFrom(proxyUrl), /the position does not add up/);

  await context.test("C87: it shows in a statement that starts with that epoch too", async () => {
    await assert.rejects(readFrom(proxyUrl, { fromEpoch: fills.at(-2).epoch }), /omitted/);
  });

  await context.test("S13: a proof of completeness starts at the same heights for another account", async () => {
    omittedHeights = [];
    const listTargets = async (viewerKey) => {
      proofTargets.length = 0;
      await readFrom(proxyUrl, { viewerKey, provesCompleteness: true });
      return [...proofTargets];
    };
    const ownTargets = await listTargets(keys.viewerKey);
    // The chain has grown in between.
    const otherTargets = await listTargets(deriveKeys(generatePhrase()).viewerKey);
    assert.ok(ownTargets.length > 0);
    assert.deepEqual(otherTargets.slice(0, ownTargets.length), ownTargets);
  });
});

test("C38: an observer that starts with an epoch proves that an account has no entry in it", async (context) => {
  const devnet = await Devnet.start("--traders", 1, "--markets", 1, "--epoch-blocks", 200, "--proof-profile", "none");
  context.after(() => devnet.stop());
  const { chain_id: chainId, observers } = await devnet.readNodes();
  const { viewerKey } = await readKeys(devnet, 0);
  const fetchJson = async (path) => (await fetch(observers[0].http_url + path)).json();
  const { entries } = await waitUntil("the observer has the deposit", async () => {
    const statement = await readStatement({ chainId, observerUrl: observers[0].http_url, viewerKey });
    return statement.entries.length > 0 && statement;
  });
  const fromEpoch = entries.at(-1).epoch + 1;
  let firstHeight = entries.at(-1).height;
  const fetchEpoch = (height) =>
    waitUntil("the block is stored", async () => (await fetchJson(`/v1/blocks/${height}`)).epoch);
  while ((await fetchEpoch(firstHeight)) < fromEpoch) ++firstHeight;
  await fetchEpoch(firstHeight + 2n);

  const proxy = createServer(async (request, response) => {
    const body = request.method === "POST" ? Buffer.concat(await request.toArray()) : undefined;
    const upstream = await fetch(observers[0].http_url + request.url, { method: request.method, body });
    const bytes = new Uint8Array(await upstream.arrayBuffer());
    response.writeHead(upstream.status, Object.fromEntries(upstream.headers));
    if (!request.url.startsWith("/v1/raw/index")) return response.end(bytes);
    return response.end(encode(IndexSummary, { ...decode(IndexSummary, bytes), firstHeight, firstEpoch: fromEpoch }));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const options = { chainId, observerUrl: `http://127.0.0.1:${proxy.address().port}`, viewerKey, fromEpoch };
  for (const provesCompleteness of [false, true])
    assert.deepEqual((await readStatement({ ...options, provesCompleteness })).entries, []);
  const keyFile = join(devnet.scratchDirectory, "viewer.key");
  await writeFile(keyFile, await devnet.runCommand("viewer-key", "--trader", 0), { mode: 0o600 });
  const command = ["history", "--viewer-key-file", keyFile, "--url", options.observerUrl, "--from-epoch", fromEpoch];
  await runTuvalo(...command);
  await runTuvalo(...command, "--prove-complete");
  ++firstHeight;
  await assert.rejects(runTuvalo(...command), /cannot prove that no entry is missing/);
  await assert.rejects(readStatement(options), /has not proven that it holds epoch/);
});
