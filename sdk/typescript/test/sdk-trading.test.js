// The SDK on a devnet with short epochs: trading against the C++ SDK, keys, bursts and statements.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { bytesToHex } from "@noble/hashes/utils.js";
import {
  decode,
  deriveKeys,
  encode,
  formatAccountId,
  formatUnits,
  formatViewerKey,
  generatePhrase,
  openTlsTransport,
  parseKeyFile,
  readStatement,
  Trader,
} from "@tuvalo/sdk";

import { Devnet, runTuvalo, waitUntil } from "../../../tests/harness/devnet.js";
import { IndexSummary, LookupReply } from "../dist/schema/statement.js";
import {
  allocateClientOrderId,
  connectTrader,
  expiryBlocks,
  makeOrder,
  readKeys,
  submitUntilSaved,
  timeoutMs,
} from "./support.js";

let devnet;
let nodes;

before(async () => {
  devnet = await Devnet.start("--stakes", "4,3,3,2", "--traders", 6, "--markets", 1, "--epoch-blocks", 60);
  nodes = await devnet.readNodes();
});
after(() => devnet.stop());

const placeOrder = (trader, order) => submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
const getFills = (events) => events.filter((event) => event.kind === "fill");

/** `tuvalo order place` runs the C++ SDK. */
async function placeCppOrder(traderIndex, { side, size, price }, { name, lot, tick }) {
  const order = [side, formatUnits(size, lot), name, "--price", formatUnits(price, tick)];
  return JSON.parse(
    await runTuvalo("order", "place", ...order, "--devnet", devnet.directory, "--trader", traderIndex, "--json"),
  );
}

async function attestDeposit(accountId, amount) {
  for (const { index, operator_url: url } of nodes.validators) {
    const token = await readFile(join(devnet.directory, `validator-${index}/keys/operator.token`), "utf8");
    const body = JSON.stringify({
      deposits: [{ id: 1e9, target: "account", account: formatAccountId(accountId), amount }],
    });
    const response = await fetch(`${url}/v1/deposits`, {
      method: "POST",
      body,
      headers: { Authorization: `Bearer ${token.trim()}` },
    });
    assert.equal(response.status, 200, await response.text());
  }
}

async function readStatementAt(height, viewerKey, options = {}) {
  const observerUrl = nodes.observers[0].http_url;
  await waitUntil(`the observer has height ${height}`, async () => {
    return (await (await fetch(`${observerUrl}/v1/status`)).json()).finalized_height > height + 1n;
  });
  return readStatement({ chainId: nodes.chain_id, observerUrl, viewerKey, ...options });
}

test("trades with the C++ SDK as maker and as taker, in different epochs, and reads the same statement", async (context) => {
  const keys = await readKeys(devnet, 0);
  const trader = await connectTrader(context, devnet, keys);
  const [market] = trader.genesis.markets;
  const bid = await makeOrder(trader, "buy");
  assert.deepEqual(
    (await placeOrder(trader, bid)).events.map((event) => event.kind),
    ["orderAccepted"],
  );
  assert.equal((await trader.readAccount()).openOrders[0].order.clientOrderId, bid.clientOrderId);
  const summary = await trader.readAccountSummary();
  assert.deepEqual([summary.balance, summary.openOrders], [(await trader.readAccount()).balance, []]);
  assert.equal((await placeCppOrder(1, { ...bid, side: "sell" }, market)).status, "filled");
  const makerUpdate = await waitUntil("the maker fill arrives", () =>
    trader.updates.find(({ events }) => getFills(events).length > 0),
  );
  assert.deepEqual(
    getFills(makerUpdate.events).map(({ type, price, size }) => [type, price, size]),
    [["maker", bid.price, bid.size]],
  );

  const firstEpoch = trader.getStatus().epoch;
  await waitUntil("three epochs have passed", () => trader.getStatus().epoch >= firstEpoch + 3);
  assert.equal((await placeCppOrder(1, bid, market)).status, "open");
  const sale = await placeOrder(trader, {
    clientOrderId: allocateClientOrderId(),
    market: 0,
    side: "sell",
    size: bid.size,
    type: "market",
  });
  assert.deepEqual(
    getFills(sale.events).map(({ type, positionSize }) => [type, positionSize]),
    [["taker", 0n]],
  );

  const { entries } = await readStatementAt(sale.height, keys.viewerKey, { provesCompleteness: true });
  assert.deepEqual(
    getFills(entries).map((entry) => entry.stealthAddress),
    [...makerUpdate.stealthAddresses, ...sale.stealthAddresses],
  );
  assert.deepEqual(
    getFills(entries).map((entry) => entry.completesOrder),
    [true, true],
  );
  assert.deepEqual([makerUpdate.firstFillNumber, trader.updates.at(-1).firstFillNumber], [1n, 2n]);
  assert.equal(entries.at(-1).balance, trader.updates.at(-1).balance);
  const viewerKeyFile = join(devnet.scratchDirectory, "viewer.key");
  await writeFile(viewerKeyFile, formatViewerKey(keys.viewerKey), { mode: 0o600 });
  const expected = JSON.parse(
    await runTuvalo(
      "history",
      "--viewer-key-file",
      viewerKeyFile,
      "--url",
      nodes.observers[0].http_url,
      "--format",
      "json",
    ),
  );
  assert.deepEqual(
    entries.map((entry) => [
      entry.kind,
      Number(entry.height),
      Number(entry.amount),
      entry.side,
      bytesToHex(entry.stealthAddress),
    ]),
    expected.map((entry) => [entry.kind, entry.height, entry.amount, entry.side, entry.stealth_address]),
  );
  const later = await readStatementAt(sale.height, keys.viewerKey, {
    fromEpoch: entries.at(-1).epoch,
    provesCompleteness: true,
  });
  assert.deepEqual(later.entries, entries.slice(-1));
});

test("a new phrase registers, is funded, lends a trade-only key, revokes it and withdraws", async (context) => {
  const keys = deriveKeys(generatePhrase());
  const owner = await connectTrader(context, devnet, keys);
  await assert.rejects(owner.readAccount(), /unknown_account/);
  await attestDeposit(keys.accountId, 500_000_000);
  assert.equal((await submitUntilSaved(() => owner.registerAccount(keys, expiryBlocks))).refusal, undefined);
  await waitUntil("the deposit is credited", () => owner.updates.at(-1).balance === 500_000_000n);

  const keyFile = join(devnet.scratchDirectory, "bot.key");
  await runTuvalo("key", "create-trade-key", "--account", formatAccountId(keys.accountId), "--output", keyFile);
  const signer = parseKeyFile(await readFile(keyFile, "utf8"));
  await assert.rejects(connectTrader(context, devnet, signer), /not authorized/);
  const submitOperation = (trader, operation) =>
    submitUntilSaved(() => trader.submitOperation(operation, expiryBlocks));
  const key = signer.key.publicKey;
  const { height } = await submitOperation(owner, {
    kind: "authorizeKey",
    key,
    expiryTimeMs: BigInt(Date.now() + 3_600_000),
  });
  for (const { http_url: url } of nodes.validators) {
    await waitUntil(
      "the authorization has executed",
      async () => (await (await fetch(`${url}/v1/status`)).json()).finalized_height > height,
    );
  }
  const bot = await connectTrader(context, devnet, signer);
  const order = await makeOrder(bot, "buy", { timeInForce: "ioc" });
  assert.equal((await placeOrder(bot, order)).refusal, undefined);
  assert.equal((await placeOrder(bot, order)).refusal, "duplicate_client_order_id");
  const withdrawal = { kind: "withdraw", amount: 100_000_000n, destination: new Uint8Array(32).fill(7, 12) };
  assert.equal((await submitOperation(bot, withdrawal)).refusal, "trade_only_key");

  await submitOperation(owner, { kind: "revokeKey", key });
  await waitUntil("the revoked trader has closed", () => bot.getStatus().state === "closed");
  assert.throws(() => bot.placeOrder(order), /not authorized/);
  const withdrawn = await submitOperation(owner, withdrawal);
  const { entries } = await readStatementAt(withdrawn.height, keys.viewerKey);
  assert.deepEqual(
    entries.map(({ kind, balance, destination }) => [kind, balance, destination]),
    [
      ["deposit", 500_000_000n, undefined],
      ["withdrawal", 400_000_000n, withdrawal.destination],
    ],
  );
});

for (const promisePath of ["light", "direct"]) {
  test(`a burst on the ${promisePath} path executes once and in order, in full bundles`, async (context) => {
    const trader = await connectTrader(context, devnet, await readKeys(devnet, 2), { promisePath });
    const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
    const ids = Array.from({ length: 600 }, allocateClientOrderId);
    const handles = ids.map((clientOrderId) => trader.placeOrder({ ...order, clientOrderId }, expiryBlocks));
    const results = await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)));
    const savedIds = ids.filter((_, index) => results[index].state === "saved" && results[index].refusal === undefined);
    const accepted = trader.updates.flatMap(({ events }) => events.filter((event) => event.kind === "orderAccepted"));
    assert.ok(savedIds.length > 0);
    assert.deepEqual(
      accepted.map((event) => event.order.clientOrderId),
      savedIds,
    );
    assert.equal(new Set(handles.map(({ id }) => id)).size, 600);
    assert.equal(new Set(handles.map(({ bundleId }) => bundleId)).size, 5);
  });
}

test("resumeAfter delivers the updates of the time away", async (context) => {
  const keys = await readKeys(devnet, 3);
  const first = await connectTrader(context, devnet, keys);
  const resumeAfter = first.getStatus().deliveredHeight;
  // One more than an UpdatesReply holds.
  while (first.updates.length < 33) await placeOrder(first, await makeOrder(first, "buy", { timeInForce: "ioc" }));
  const second = await connectTrader(context, devnet, keys, { resumeAfter });
  await waitUntil("every update is delivered", () => second.updates.length >= first.updates.length);
  assert.deepEqual(second.updates, first.updates);
});

test("an observer that alters or omits notes is detected", async (context) => {
  const keys = await readKeys(devnet, 4);
  const [buyer, seller] = [
    await connectTrader(context, devnet, keys),
    await connectTrader(context, devnet, await readKeys(devnet, 5)),
  ];
  let fill;
  for (let count = 0; count < 2; ++count) {
    await placeOrder(seller, await makeOrder(seller, "sell"));
    fill = await placeOrder(buyer, await makeOrder(buyer, "buy"));
  }
  const { entries } = await readStatementAt(fill.height, keys.viewerKey);
  assert.deepEqual(
    entries.map((entry) => entry.kind),
    ["deposit", "fill", "fill"],
  );

  let alterOutputs;
  let countFactor = 1n;
  const proxy = createServer(async (request, response) => {
    const body = request.method === "POST" ? Buffer.concat(await request.toArray()) : undefined;
    const upstream = await fetch(nodes.observers[0].http_url + request.url, { method: request.method, body });
    const bytes = new Uint8Array(await upstream.arrayBuffer());
    if (request.url.startsWith("/v1/raw/index")) {
      const summary = decode(IndexSummary, bytes);
      const outputCounts = summary.outputCounts.map(({ epoch, count }) => ({ epoch, count: count * countFactor }));
      return response.end(encode(IndexSummary, { ...summary, outputCounts }));
    }
    const alterHeight = (proven) => ({ ...proven, outputs: alterOutputs(proven.outputs) });
    response.end(body === undefined ? bytes : encode(LookupReply, decode(LookupReply, bytes).map(alterHeight)));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const observerUrl = `http://127.0.0.1:${proxy.address().port}`;
  const readAltered = (options) =>
    readStatement({ chainId: nodes.chain_id, observerUrl, viewerKey: keys.viewerKey, ...options });
  const omitEntry = (entry) => (outputs) =>
    outputs.filter(({ output }) => bytesToHex(output.address) !== bytesToHex(entry.stealthAddress));

  alterOutputs = (outputs) =>
    outputs.map(({ output, path }) => ({ path, output: { ...output, sealedNote: new Uint8Array(112) } }));
  await assert.rejects(readAltered(), /observer http.*is not under the output root/);
  alterOutputs = omitEntry(entries[0]);
  await assert.rejects(readAltered(), /was omitted/);
  alterOutputs = omitEntry(entries[2]);
  assert.deepEqual((await readAltered({ trustsObserver: true })).entries, entries.slice(0, 2));
  await assert.rejects(readAltered({ provesCompleteness: true }), /was omitted, at height/);
  await assert.rejects(readAltered(), /was omitted, at height/);
  await assert.rejects(readAltered({ chainId: "00".repeat(32) }), /the genesis is of chain/);

  let matchedCount = 0;
  countFactor = 1n << 30n;
  alterOutputs = (outputs) => {
    matchedCount += outputs.length;
    return outputs;
  };
  await assert.rejects(readAltered(), /overstated/);
  assert.equal(matchedCount, 0, "no prefix of the account is sent");
});

test("bad options and orders get an error that names the cause", async (context) => {
  const signer = await readKeys(devnet, 0);
  const address = nodes.validators[0].client_address;
  const options = { chainId: nodes.chain_id, seeds: [address], signer };
  assert.throws(() => new Trader({ ...options, chainId: "abc" }), /64 hexadecimal digits/);
  assert.throws(() => new Trader({ ...options, seeds: ["localhost"] }), /"localhost" is not HOST:PORT/);
  const stranger = new Trader({ ...options, chainId: "00".repeat(32), timeoutMs });
  const connecting = stranger.connect();
  stranger.on("validatorFailure", (error) => /wrong_chain/.test(error.message) && stranger.close(error.message));
  await assert.rejects(connecting, /wrong_chain/);
  const transportOptions = {
    address,
    checkCertificate: () => assert.fail("refused by the test"),
    signal: new AbortController().signal,
    onFrame() {},
    onClose() {},
  };
  await assert.rejects(openTlsTransport(transportOptions), /refused by the test/);

  const trader = await connectTrader(context, devnet, signer);
  const order = await makeOrder(trader, "buy");
  assert.throws(() => trader.placeOrder({ ...order, price: 1.5 }), /price: expected a bigint/);
  assert.throws(() => trader.placeOrder({ ...order, side: "long" }), /side: expected one of buy, sell, not long/);
  assert.throws(() => trader.placeOrder(order, 41), /expiryBlocks must be an integer from 1 to 40, not 41/);
  assert.equal((await placeOrder(trader, { ...order, market: 9 })).refusal, "unknown_market");
  const queued = trader.placeOrder(order);
  trader.close();
  assert.deepEqual(await queued.waitUntilFinal(), { state: "not_sent", reason: "the trader was closed" });
});
