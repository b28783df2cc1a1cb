// The example maker quotes 10 markets from two sub-accounts, with pegged orders and maker protection.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test } from "node:test";

import { deriveSubAccount, formatAccountId, formatUnits, readStatement } from "@tuvalo/sdk";

import {
  allocateClientOrderId,
  connectTrader,
  expiryBlocks,
  readKeys,
  timeoutMs,
  submitUntilSaved,
  writeKeyFile,
} from "../sdk/typescript/test/support.js";
import { Devnet, runTuvalo, sourceDirectory, waitUntil } from "./harness/devnet.js";

const marketCount = 10;
const quotesPerMarket = 6;
const takerCount = 10;
const hourSeconds = 3600;

const listEvents = (trader, kind) =>
  trader.updates.flatMap(({ events }) => events).filter((event) => event.kind === kind);
const sum = (values) => values.reduce((total, value) => total + value, 0n);

const formatMarket = (
  _,
  index,
) => `{name = "M${index}USDC", tick_mantissa = 1, tick_decimals = 2, lot_mantissa = 1, lot_decimals = 4, \
tick_lot_value_micro_usd = 1, fee_tiers = [{min_volume_micro_usd = 0, maker_fee_ppm = -50, taker_fee_ppm = 450}], \
tiers = [{notional_floor_micro_usd = 0, initial_margin_bps = 500, maintenance_margin_bps = 250}]}`;

async function executeAction(submit) {
  assert.equal((await submitUntilSaved(submit)).refusal, undefined);
}

async function fundSubAccount(context, devnet, owner, keys) {
  const trader = await connectTrader(context, devnet, keys);
  await executeAction(() => trader.registerAccount(keys));
  const transfer = { kind: "transfer", amount: 4_000_000_000n, recipient: formatAccountId(keys.accountId) };
  await executeAction(() => owner.submitOperation(transfer, expiryBlocks));
  return trader;
}

/** Returns the path of a key file that can only trade for the account of `trader`. */
async function createTradeKey(devnet, trader, keys) {
  const account = formatAccountId(keys.accountId);
  const path = join(devnet.scratchDirectory, `${account}.key`);
  const output = await runTuvalo("key", "create-trade-key", "--account", account, "--output", path);
  const key = Buffer.from(output.match(/[0-9a-f]{64}/)[0], "hex");
  const authorization = { kind: "authorizeKey", key, expiryTimeMs: BigInt(Date.now() + 86_400_000) };
  await executeAction(() => trader.submitOperation(authorization, expiryBlocks));
  return path;
}

async function startMaker(context, devnet, keyFiles, markets, sizes, nodeOptions = []) {
  const { chain_id: chainId, validators } = await devnet.readNodes();
  const marketArguments = markets.flatMap(({ parameters }, index) => [
    parameters.name,
    formatUnits(sizes[index], parameters.lot),
  ]);
  const makerArguments = [chainId, validators[0].client_address, keyFiles.join(","), ...marketArguments];
  const path = join(sourceDirectory, "examples/typescript/market-maker.js");
  const maker = spawn(process.execPath, [...nodeOptions, path, ...makerArguments], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  context.after(() => maker.kill("SIGKILL"));
  return maker;
}

/** Sends the takers' orders as one bundle, so that one block has them all. Returns the lots that they filled. */
async function sweepAsks(taker, market, size) {
  const makeOrder = () => ({
    kind: "placeOrder",
    clientOrderId: allocateClientOrderId(),
    market,
    side: "buy",
    size,
    type: "market",
  });
  const handles = taker.submitBatch(Array.from({ length: takerCount }, makeOrder), expiryBlocks);
  const results = await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)));
  return sum(results.flatMap(({ events = [] }) => events).map((event) => (event.kind === "fill" ? event.size : 0n)));
}

/** Returns the markets once each has settled the funding of an hour that ends after `timeMs`. */
const waitForFunding = (trader, timeMs) =>
  waitUntil("every market has settled its funding", async () => {
    const { markets } = await trader.readMarkets();
    return markets.every(({ fundingTimeMs, isMarkStale }) => fundingTimeMs > timeMs && !isMarkStale) && markets;
  });

/** Buys back the short position of `trader` with a resting order, which moves its funding into its balance. */
async function closePosition(trader, taker, order) {
  const placeOrder = (sender, side) =>
    executeAction(() => sender.placeOrder({ clientOrderId: allocateClientOrderId(), side, ...order }, expiryBlocks));
  await placeOrder(trader, "buy");
  await placeOrder(taker, "sell");
  await waitUntil("the position is closed", () => listEvents(trader, "fill").at(-1).positionSize === 0n);
}

async function checkStatement(devnet, trader, keys, expectedFunding) {
  const { chain_id: chainId, observers } = await devnet.readNodes();
  const { balance, height, positions } = await trader.readAccountSummary();
  const { entries } = await waitUntil("the observer has the last block", async () => {
    const statement = await readStatement({ chainId, observerUrl: observers[0].http_url, viewerKey: keys.viewerKey });
    return statement.height >= height && statement;
  });
  const fills = entries.filter(({ kind }) => kind === "fill");
  const describeFill = ({ market, price, size, fee, amount }) => ({ market, price, size, fee, amount });
  assert.deepEqual(fills.map(describeFill), listEvents(trader, "fill").map(describeFill));
  assert.equal(entries[0].kind, "transfer");
  const describeFunding = ({ market, amount }) => ({ market, amount });
  assert.deepEqual(entries.filter(({ kind }) => kind === "funding").map(describeFunding), expectedFunding);
  assert.deepEqual(listEvents(trader, "funding").map(describeFunding), expectedFunding);
  assert.ok(fills.length > 0 && fills.every(({ fee }) => fee < 0n));
  assert.equal(sum(entries.map(({ amount }) => amount)), balance);
  for (const { market, size } of positions)
    assert.equal(
      sum(fills.filter((fill) => fill.market === market).map((fill) => (fill.side === "buy" ? fill.size : -fill.size))),
      size,
    );
}

test("ten takers in one block fill no more than the example maker's limit, and its statements reconcile with funding", async (context) => {
  // The chain starts at a full hour, so only advanceClocks() ends one.
  const devnet = await Devnet.startWithClockOffset(
    hourSeconds - (Math.floor(Date.now() / 1000) % hourSeconds),
    "--traders",
    2,
    "--markets",
    marketCount,
    "--proof-profile",
    "none",
    "--set-chain",
    `markets=[${Array.from({ length: marketCount }, formatMarket)}]`,
  );
  context.after(() => devnet.stop());
  const ownerKeys = await readKeys(devnet, 0);
  const owner = await connectTrader(context, devnet, ownerKeys);
  const keys = [1, 2].map((number) => deriveSubAccount(ownerKeys, number));
  const accounts = await Promise.all(keys.map((each) => fundSubAccount(context, devnet, owner, each)));
  const keyFiles = await Promise.all(accounts.map((trader, index) => createTradeKey(devnet, trader, keys[index])));
  const taker = await connectTrader(context, devnet, await readKeys(devnet, 1));
  const { markets } = await taker.readMarkets();
  // A quote is worth about 400 USD, and has a multiple of 4 lots.
  const sizes = markets.map(
    ({ parameters, oraclePrice }) => 4n * (100_000_000n / (oraclePrice * parameters.tickLotValue) + 1n),
  );
  const maker = await startMaker(context, devnet, keyFiles, markets, sizes);

  const waitForQuotes = (trader) =>
    waitUntil("the account quotes its five markets", async () => {
      const { openOrders } = await trader.readAccount();
      return (
        openOrders.length === (quotesPerMarket * marketCount) / 2 && openOrders.every(({ order }) => order.pegOffset)
      );
    });
  await Promise.all(accounts.map(waitForQuotes));
  for (const [market, trader] of accounts.entries()) {
    // The ladder offers three quotes, the limit is two, and the takers ask for 7.5.
    const filledSize = await waitUntil("the takers have filled", () =>
      sweepAsks(taker, market, (3n * sizes[market]) / 4n),
    );
    assert.equal(filledSize, 2n * sizes[market]);
    const trip = await waitUntil("the protection has tripped", () =>
      listEvents(trader, "makerProtection").find(({ status }) => status === "tripped"),
    );
    assert.deepEqual([trip.market, trip.filledSize], [market, filledSize]);
  }
  await Promise.all(accounts.map(waitForQuotes));

  maker.kill("SIGINT");
  assert.deepEqual(await once(maker, "exit"), [0, null]);
  for (const trader of accounts)
    await waitUntil("the quotes are cancelled", async () => (await trader.readAccount()).openOrders.length === 0);
  for (const [market, trader] of accounts.entries()) await checkStatement(devnet, trader, keys[market], []);

  await devnet.advanceClocks(hourSeconds);
  const settledMarkets = await waitForFunding(taker, markets[0].oracleTimeMs);
  for (const [market, trader] of accounts.entries()) {
    const { oraclePrice, parameters, fundingRatePpb } = settledMarkets[market];
    const size = 2n * sizes[market];
    // The interest term makes the rate positive, so the short receives it, rounded down.
    const amount = (size * oraclePrice * parameters.tickLotValue * fundingRatePpb) / 1_000_000_000n;
    assert.ok(amount > 0n);
    await closePosition(trader, taker, { market, size, price: oraclePrice });
    await checkStatement(devnet, trader, keys[market], [{ market, amount }]);
  }
});

// After Ctrl-C, every cancel-all names a market that the chain lacks, so it is saved with a refusal.
const cancelRefuser = `import { Trader } from "${new URL("../sdk/typescript/dist/index.js", import.meta.url)}";
const { submitOperation } = Trader.prototype;
process.once("SIGINT", () => {
  Trader.prototype.submitOperation = function (operation, options) {
    return submitOperation.call(this, operation.kind === "cancelAll" ? { ...operation, market: 99 } : operation, options);
  };
});`;

test("C86: the example maker keeps its dead-man switch if its cancel-all is refused", async (context) => {
  const devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => devnet.stop());
  const owner = await connectTrader(context, devnet, await readKeys(devnet, 0));
  const { markets } = await owner.readMarkets();
  const preload = ["--import", `data:text/javascript,${encodeURIComponent(cancelRefuser)}`];
  const maker = await startMaker(context, devnet, [await writeKeyFile(devnet, 0)], markets, [100n], preload);
  const countQuotes = async () => (await owner.readAccount()).openOrders.length;
  await waitUntil("the maker quotes", async () => (await countQuotes()) === quotesPerMarket);
  maker.kill("SIGINT");
  assert.deepEqual(await once(maker, "exit"), [1, null]);
  await waitUntil("the switch has cancelled the quotes", async () => (await countQuotes()) === 0);
});
