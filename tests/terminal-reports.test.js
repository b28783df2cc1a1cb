// The trading commands' reports and exit codes when an action does more than its outcome says.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { connectTrader, expiryBlocks, makeOrder, readKeys, timeoutMs } from "../sdk/typescript/test/support.js";
import { Devnet, runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";
import { callOperator } from "./harness/observations.js";

let devnet;
let price;

function runAsTrader(trader, commandLine) {
  return runTuvaloToExit(commandLine.split(" "), { TUVALO_DEVNET: devnet.directory, TUVALO_TRADER: trader });
}

/** Repeats the command after a proven drop or a stall, which a loaded machine can cause. */
async function runUntilSaved(trader, commandLine) {
  for (;;) {
    const result = await runAsTrader(trader, `${commandLine} --json`);
    if (!/was dropped|nothing was sent/.test(result.errors)) return result;
  }
}

async function readReport(trader, commandLine) {
  const { exitCode, output, errors } = await runUntilSaved(trader, commandLine);
  assert.equal(exitCode, 0, errors);
  return JSON.parse(output);
}

async function holdPrice(usd) {
  const body = { prices: [{ market: 0, price_ticks: 10 * usd }], hold: true };
  for (const validator of (await devnet.readNodes()).validators)
    await callOperator(devnet, validator, "/v1/oracle", body);
}

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  process.env.XDG_STATE_HOME = devnet.scratchDirectory;
  price = Math.round((await readReport(0, "markets")).markets[0].oracle_price);
});
after(() => devnet.stop());

test("C13: a cancel that blocks an unused id succeeds, and one of an ended order fails", async () => {
  const report = await readReport(0, "order cancel 7 --market BTCUSDC");
  assert.deepEqual(report.cancelled_orders, []);
  assert.deepEqual([report.blocked_id, report.blocked_until_height], ["7", report.height + 40]);
  await readReport(0, `order place buy 0.01 BTCUSDC --price ${price} --time-in-force ioc --id 8`);
  const { exitCode, errors } = await runUntilSaved(0, "order cancel 8 --market BTCUSDC");
  assert.match(errors, /unknown_order/);
  assert.equal(exitCode, 1);
});

test("C13: the cancel of an id below a used one does not claim that its order never arrived", async () => {
  await readReport(0, `order place buy 0.01 BTCUSDC --price ${price} --time-in-force ioc --id 1010`);
  const { exitCode, errors } = await runUntilSaved(0, "order cancel 1000 --market BTCUSDC");
  assert.match(errors, /may have filled or ended earlier/);
  assert.equal(exitCode, 3);
});

test("C24: the modification of a waiting stop is refused for its own reason", async () => {
  await readReport(0, `order place buy 0.01 BTCUSDC --price market --stop ${price + 1000} --id 9`);
  const { exitCode, errors } = await runUntilSaved(0, "order modify 9 --size 0.02");
  assert.match(errors, /order 9 waits for its trigger/);
  assert.equal(exitCode, 1);
});

test("C16: a stop that fills in its own block is reported as filled", async (context) => {
  const watcher = await connectTrader(context, devnet, await readKeys(devnet, 0));
  const findFill = (minHeight) =>
    watcher.updates.find(({ height, events }) => height >= minHeight && events.some(({ kind }) => kind === "fill"));
  const report = await waitUntil("a stop has filled in its own block", async () => {
    if ((await readReport(1, "order list")).orders.length === 0)
      await readReport(1, `order place buy 0.001 BTCUSDC --price ${price}`);
    await holdPrice((price -= 2));
    await waitUntil(
      "the mark has fallen",
      async () => (await watcher.readMarkets()).markets[0].oraclePrice === BigInt(10 * price),
    );
    const { output, errors } = await runUntilSaved(
      0,
      `order place sell 0.001 BTCUSDC --price market --stop ${price + 1}`,
    );
    if (/would_trigger_immediately/.test(errors)) return undefined;
    const report = JSON.parse(output);
    const { height } = await waitUntil("the stop has filled", () => findFill(report.height));
    return Number(height) === report.height && report;
  });
  assert.deepEqual([report.status, report.fills.length], ["filled", 1]);
});

test("C17: a cancel-all lists the orders whose removal is deferred", async (context) => {
  await devnet.runCommand("deposit", 1_000_000, "--trader", 1);
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 1));
  const order = await makeOrder(trader, "buy");
  let nextId = 1n;
  // On a loaded machine the cancel can overtake the read of the open orders, which the command then says.
  const { ids, report } = await waitUntil("the read has preceded the cancel", async () => {
    const ids = [];
    // A block removes 8,192 orders at once.
    while (ids.length < 9000) {
      const placeOrder = async (clientOrderId) => {
        const { state, refusal } = await trader
          .placeOrder({ ...order, clientOrderId }, expiryBlocks)
          .waitUntilFinal(timeoutMs);
        if (state === "saved" && refusal === undefined) ids.push(String(clientOrderId));
      };
      await Promise.all(Array.from({ length: 500 }, () => placeOrder(nextId++)));
    }
    const { exitCode, output, errors } = await runUntilSaved(1, "order cancel-all");
    assert.equal(exitCode, 0, errors);
    const report = JSON.parse(output);
    return report.cancelled_orders !== null && { ids, report };
  });
  assert.equal(report.cancelled_orders.length, ids.length);
  assert.deepEqual(report.cancelled_orders.map(({ id }) => id).sort(), ids.sort());
});

test("C14: during a halt a key command sends nothing, and a cancel or reduction is sent", async () => {
  const { account } = await readReport(0, "balance");
  await readReport(0, `order place buy 0.02 BTCUSDC --price ${price - 100} --id 5000`);
  const keyFile = join(devnet.scratchDirectory, "trade.key");
  const publicKey = await runTuvalo("key", "create-trade-key", "--account", account, "--output", keyFile);
  for (const index of [2, 3]) await devnet.runCommand("down", "--validator", index);
  await waitUntil("the chain has halted", async () => /is stalled/.test((await runAsTrader(0, "balance")).errors));
  for (const command of ["authorize", "revoke"]) {
    const { exitCode, errors } = await runAsTrader(0, `key ${command} --public-key ${publicKey.trim()}`);
    assert.match(errors, /nothing was sent: the chain is stalled/);
    assert.equal(exitCode, 1);
  }
  const commands = [
    "cancel 5000",
    "cancel-all",
    "modify 5000 --size 0.01",
    "place buy 0.001 BTCUSDC --price market --reduce-only",
  ];
  const runCommand = (command) => runAsTrader(0, `order ${command} --timeout 10`);
  for (const { exitCode, errors } of await Promise.all(commands.map(runCommand))) {
    assert.match(errors, /may yet execute; the chain is stalled/);
    assert.equal(exitCode, 3);
  }
});
