// The trading commands, as real processes against a devnet.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";

const destination = `0x${"ab".repeat(20)}`;
let devnet;
let market;

/** Runs `commandLine`, split at spaces, as a devnet trader. */
function runAsTrader(trader, commandLine) {
  return runTuvaloToExit(commandLine.split(" "), { TUVALO_DEVNET: devnet.directory, TUVALO_TRADER: trader });
}

function parseReport({ exitCode, output, errors }) {
  assert.equal(exitCode, 0, errors);
  return JSON.parse(output);
}

const readReport = async (trader, commandLine) => parseReport(await runAsTrader(trader, `${commandLine} --json`));

function assertFailure(result, exitCode, pattern) {
  assert.match(result.errors, pattern);
  assert.equal(result.exitCode, exitCode);
  assert.equal(result.output, "");
}

const formatPrice = (tickOffset) =>
  (Number(market.oracle_price) + tickOffset * market.tick).toFixed(market.tick.split(".")[1]?.length ?? 0);

before(async () => {
  devnet = await Devnet.start("--traders", 6, "--markets", 2, "--proof-profile", "none");
  process.env.XDG_STATE_HOME = devnet.scratchDirectory;
  [market] = (await readReport(0, "markets")).markets;
  assert.equal(market.market, "BTCUSDC");
});
after(() => devnet.stop());

test("two traders trade, and see the fill in their orders, positions and balances", async () => {
  const price = formatPrice(0);
  const ask = await readReport(0, `order place sell 0.03 btcusdc --price ${price} --time-in-force post-only`);
  assert.equal(ask.status, "open");

  const bid = await readReport(1, "order place buy 0.01 BTCUSDC --price market");
  assert.equal(bid.status, "filled");
  const [fill] = bid.fills;
  assert.deepEqual([fill.price, Number(fill.size)], [price, 0.01]);
  assert.match(fill.stealth_address, /^[0-9a-f]{40,}$/);

  const [order] = (await readReport(0, "order list")).orders;
  assert.deepEqual([order.id, Number(order.remaining_size), Number(order.filled_size)], [ask.id, 0.02, 0.01]);
  const [position] = (await readReport(0, "positions")).positions;
  assert.deepEqual([Number(position.size), Number(position.entry_price)], [-0.01, Number(price)]);
  assert.equal((await readReport(1, "balance")).balance, (10_000 - fill.fee).toFixed(6));
  assert.match((await runAsTrader(1, "positions")).output, /^MARKET +SIZE +ENTRY PRICE.*\nBTCUSDC +0\.010* /m);

  assertFailure(
    await runAsTrader(0, `order cancel ${ask.id} --market ETHUSDC`),
    1,
    /is open in BTCUSDC, not in ETHUSDC/,
  );
  const [cancelled] = (await readReport(0, `order cancel ${ask.id}`)).cancelled_orders;
  assert.equal(Number(cancelled.cancelled_size), 0.02);
  assertFailure(await runAsTrader(0, `order cancel ${ask.id}`), 1, /is not open/);
  const unfilled = await readReport(1, "order place buy 0.01 BTCUSDC --price market");
  assert.deepEqual([unfilled.status, unfilled.cancel_reason], ["cancelled", "immediate_or_cancel"]);
});

test("default ids are consecutive, and a modify counts what has filled", async () => {
  const first = await readReport(0, `order place sell 0.03 BTCUSDC --price ${formatPrice(0)}`);
  const second = await readReport(0, `order place sell 0.01 BTCUSDC --price ${formatPrice(9)} --time-in-force ioc`);
  assert.equal(BigInt(second.id), BigInt(first.id) + 1n);
  await readReport(1, "order place buy 0.02 BTCUSDC --price market");
  const moved = await readReport(0, `order modify ${first.id} --price ${formatPrice(5)}`);
  assert.deepEqual([moved.status, moved.price, Number(moved.remaining_size)], ["open", formatPrice(5), 0.01]);
  assertFailure(await runAsTrader(0, `order modify ${first.id}`), 1, /expected --price, --size or both/);
  const reduced = await readReport(0, `order modify ${first.id} --size 0.015`);
  assert.deepEqual([reduced.status, reduced.cancel_reason], ["cancelled", "total_size_filled"]);
});

test("a stop that guards a position is reduce-only unless the trader says otherwise", async () => {
  const stop = `order place sell 0.01 BTCUSDC --price market --stop ${formatPrice(-500)}`;
  assert.equal((await readReport(1, stop)).reduce_only, true);
  assert.equal((await readReport(1, `${stop} --no-reduce-only`)).reduce_only, false);
  assert.equal((await readReport(0, stop)).reduce_only, false);
});

test("a new key is funded and registered with the environment variables alone", async () => {
  const [keyFile, composed, decomposed] = ["new.key", "nfc", "nfd"].map((name) => join(devnet.scratchDirectory, name));
  await writeFile(composed, "caf\u00e9\n", { mode: 0o600 });
  await writeFile(decomposed, "cafe\u0301\n", { mode: 0o600 });
  const created = await runTuvaloToExit(["key", "create", "--output", keyFile, "--passphrase-file", composed]);
  const [account] = created.errors.match(/tuvalo1\w{32}/);
  await devnet.runCommand("deposit", "250.5", "--account", account);
  const environment = {
    TUVALO_KEY_FILE: keyFile,
    TUVALO_PASSPHRASE_FILE: decomposed,
    TUVALO_GENESIS: join(devnet.directory, "genesis.toml"),
  };
  assert.match((await runTuvaloToExit(["key", "register"], environment)).errors, /^Final at height/);
  assert.equal(parseReport(await runTuvaloToExit(["balance", "--json"], environment)).balance, "250.500000");
  assertFailure(
    await runTuvaloToExit(["devnet", "deposit", 1, "--dir", devnet.directory]),
    2,
    /--account and --trader/,
  );
});

test("cancel-all ends resting and stop orders, and an id executes once", async () => {
  const restingOrder = `order place buy 0.01 BTCUSDC --price ${formatPrice(-50)} --id 7`;
  await readReport(2, restingOrder);
  assertFailure(await runAsTrader(2, restingOrder), 1, /duplicate_client_order_id/);
  await readReport(2, `order place buy 0.01 BTCUSDC --price market --stop ${formatPrice(50)} --id 8`);
  assert.equal((await readReport(2, "order list --market BTCUSDC")).orders[1].trigger, "stop");
  assert.deepEqual((await readReport(2, "order list --market ETHUSDC")).orders, []);
  const { cancelled_orders } = await readReport(2, "order cancel-all");
  assert.deepEqual(cancelled_orders.map(({ id }) => id).sort(), ["7", "8"]);
  assert.match((await runAsTrader(2, "order list")).output, /^orders +none$/m);
});

test("lower leverage lowers the largest order", async () => {
  const size = Math.ceil(20_000 / market.oracle_price / market.lot) * market.lot;
  const order = `order place buy ${size.toFixed(3)} BTCUSDC --price ${formatPrice(-50)}`;
  await readReport(3, "leverage BTCUSDC 1");
  assertFailure(await runAsTrader(3, order), 1, /insufficient_margin\. .* must cover the initial margin/);
  await readReport(3, "leverage BTCUSDC 5");
  assert.equal((await readReport(3, order)).status, "open");
  assertFailure(await runAsTrader(3, "leverage BTCUSDC 5000"), 1, /invalid_leverage/);
});

test("a key file withdraws with a provable id, and a trade-only key only trades", async () => {
  const [keyFile, tradeKeyFile, proofFile] = ["account.key", "trade.key", "proof"].map((name) =>
    join(devnet.scratchDirectory, name),
  );
  const genesisFile = join(devnet.directory, "genesis.toml");
  const [validator] = (await devnet.readNodes()).validators;
  const chainId = (await runTuvalo("genesis", "hash", genesisFile)).trim();
  const chainOptions = ["--chain-id", chainId, "--validator", validator.client_address];
  const runWithKey = (file, commandLine, options = chainOptions) =>
    runTuvaloToExit([...commandLine.split(" "), "--json", "--key-file", file, ...options]);
  await devnet.runCommand("trader-key", "--trader", 4, "--output", keyFile);

  const { id, amount, height } = parseReport(await runWithKey(keyFile, `withdraw 250.5 --destination ${destination}`));
  const proofOptions = ["--id", id, "--amount", amount, "--height", height, "--destination", destination];
  await runTuvalo("withdrawal", "prove", ...proofOptions, "--url", validator.http_url, "--output", proofFile);
  const { account, balance } = parseReport(await runWithKey(keyFile, "balance", ["--genesis", genesisFile]));
  assert.equal(balance, "9749.500000");

  const publicKey = await runTuvalo("key", "create-trade-key", "--account", account, "--output", tradeKeyFile);
  await runTuvalo("key", "authorize", "--key-file", keyFile, "--public-key", publicKey.trim(), ...chainOptions);
  parseReport(await runWithKey(tradeKeyFile, `order place buy 0.01 BTCUSDC --price ${formatPrice(-50)}`));
  assertFailure(await runWithKey(tradeKeyFile, `withdraw 1 --destination ${destination}`), 1, /trade_only_key/);
});

test("bad input is refused with its cause", async () => {
  assertFailure(await runAsTrader(5, "order place buy 0.01 BTCUSDC"), 2, /--price is required/);
  assertFailure(await runAsTrader(5, "order place long 0.01 BTCUSDC --price 1"), 2, /not one of buy, sell/);
  assertFailure(await runAsTrader(5, "balance --key-file key"), 2, /--devnet excludes --key-file/);
  assertFailure(await runTuvaloToExit(["balance"]), 2, /expected --key-file/);
  assertFailure(await runAsTrader(6, "balance"), 1, /trader/);
  assertFailure(await runAsTrader(5, "order place buy 0.01 BTC --price 1"), 1, /no market "BTC"/);
  assertFailure(await runAsTrader(5, `order place buy 0.01 BTCUSDC --price ${formatPrice(0)}001`), 1, /tick/);
  const excessive = await runAsTrader(5, `withdraw 10001 --destination ${destination}`);
  assertFailure(excessive, 1, /insufficient_margin\. At most 10000\.0+ USD can be withdrawn/);
});

test("devnet up fails on the ports of another devnet", async () => {
  const [validator] = (await devnet.readNodes()).validators;
  const basePort = new URL(validator.http_url).port - 3;
  const options = ["--validators", 1, "--observers", 0, "--traders", 1, "--base-port", basePort];
  const result = await runTuvaloToExit(["devnet", "up", "--dir", join(devnet.scratchDirectory, "second"), ...options]);
  assertFailure(result, 1, /Address already in use/);
});

test("during a halt, reads carry a warning and no order is sent", async () => {
  for (const index of [2, 3]) await devnet.runCommand("down", "--validator", index);
  const read = await waitUntil("balance warns of the halt", async () => {
    const result = await runAsTrader(5, "balance --json");
    return result.errors.includes("warning: the chain is stalled") && result;
  });
  assert.equal(parseReport(read).balance, "10000.000000");
  assertFailure(await runAsTrader(5, "order place buy 0.01 BTCUSDC --price market"), 1, /nothing was sent.*stalled/);
});
