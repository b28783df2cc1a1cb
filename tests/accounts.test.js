// Sub-accounts, transfers, keys and fee tiers on a devnet: through the terminal, the SDK, the gateway and the statement.
import assert from "node:assert/strict";
import { copyFile, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { deriveSubAccount, formatAccountId, getFeeRates, parseKeyFile, readStatement } from "@tuvalo/sdk";

import {
  connectTrader,
  expiryBlocks,
  readKeys,
  submitUntilSaved,
  timeoutMs,
  writeKeyFile,
} from "../sdk/typescript/test/support.js";
import { GatewayDevnet } from "./gateway/gateway_devnet.js";
import { SharedGateway } from "./gateway/shared_gateway.js";
import { runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";
import { fetchJson } from "./harness/observations.js";

let chain;
let devnet;
let nodes;

const runAsTrader = (trader, commandLine) =>
  runTuvaloToExit([...commandLine.split(" "), "--devnet", devnet.directory, "--trader", trader]);
const getScratchPath = (name) => join(devnet.scratchDirectory, name);

async function assertSuccess(trader, commandLine) {
  const { exitCode, errors } = await runAsTrader(trader, commandLine);
  assert.equal(exitCode, 0, errors);
}

async function assertFailure(trader, commandLine, pattern) {
  const { exitCode, errors } = await runAsTrader(trader, commandLine);
  assert.match(errors, pattern);
  assert.notEqual(exitCode, 0);
}

function waitForEntries(viewerKey, isComplete) {
  return waitUntil("the observer has the entries", async () => {
    const { entries } = await readStatement({
      chainId: nodes.chain_id,
      observerUrl: nodes.observers[0].http_url,
      viewerKey,
    });
    return isComplete(entries) && entries;
  });
}

before(async () => {
  chain = await GatewayDevnet.start("--set-chain", "parameters.governance_delay_blocks=1", "--epoch-blocks", 100);
  devnet = chain.devnet;
  nodes = await devnet.readNodes();
  process.env.XDG_STATE_HOME = devnet.scratchDirectory;
});
after(() => chain.stop());

test("the terminal funds a sub-account, which the SDK derives too and the statement shows", async (context) => {
  await assertFailure(0, "balance --sub-account 1", /unknown_account/);
  await assertFailure(0, "transfer 500 --to-sub-account 1", /unknown_recipient\. Its owner must first run/);
  await assertSuccess(0, "key register --sub-account 1");
  const keys = deriveSubAccount(await readKeys(devnet, 0), 1);
  const address = formatAccountId(keys.accountId);
  const mistyped = address.slice(0, -1) + (address.endsWith("q") ? "p" : "q");
  await assertFailure(0, `transfer 500 --to ${mistyped}`, /checksum/);
  await assertFailure(0, "transfer 500", /exactly one of --to and --to-sub-account/);
  await assertFailure(0, "transfer 10001 --to-sub-account 1", /At most 10000\.0+ USD can be transferred/);

  assert.equal((await chain.runTerminal(0, "transfer 500 --to-sub-account 1")).recipient, address);
  assert.equal((await chain.runTerminal(0, "balance")).balance, "9500.000000");
  assert.equal((await chain.runTerminal(0, "balance --sub-account 1")).balance, "499.000000");
  await assertFailure(0, "order place buy 10 BTCUSDC --price market --sub-account 1", /insufficient_margin/);

  const subAccount = await connectTrader(context, devnet, keys);
  const transfer = {
    kind: "transfer",
    amount: 99_000_000n,
    recipient: formatAccountId((await readKeys(devnet, 0)).accountId),
  };
  assert.throws(() => subAccount.submitOperation({ ...transfer, recipient: mistyped }), /checksum/);
  assert.throws(() => subAccount.submitOperation({ ...transfer, recipient: keys.accountId }), /must be a string/);
  const { events } = await waitUntil("the hold has ended", async () => {
    const progress = await submitUntilSaved(() => subAccount.submitOperation(transfer, expiryBlocks));
    return progress.refusal !== "transfer_on_hold" && progress;
  });
  assert.deepEqual(
    events.map(({ kind, amount }) => [kind, amount]),
    [["transfer", -99_000_000n]],
  );

  const entries = await waitForEntries(keys.viewerKey, (found) => found.length === 2);
  assert.deepEqual(
    entries.map(({ kind, amount, fee, balance }) => [kind, amount, fee, balance]),
    [
      ["transfer", 499_000_000n, 1_000_000n, 499_000_000n],
      ["transfer", -99_000_000n, 0n, 400_000_000n],
    ],
  );
  const source = ["--key-file", await writeKeyFile(devnet, 0), "--sub-account", 1];
  await runTuvalo("key", "export-viewer", ...source, "--output", getScratchPath("viewer.key"));
  const history = ["--viewer-key-file", getScratchPath("viewer.key"), "--url", nodes.observers[0].http_url];
  const [received] = JSON.parse(await runTuvalo("history", ...history, "--format", "json"));
  assert.deepEqual([received.kind, received.amount_usd, received.fee_usd], ["transfer", "499.000000", "1.000000"]);
  await runTuvalo("key", "export-sub-account", ...source, "--output", getScratchPath("sub-account.key"));
  assert.deepEqual(parseKeyFile(await readFile(getScratchPath("sub-account.key"), "utf8")).viewerKey, keys.viewerKey);
});

test("a read-only key lists keys and open orders and signs nothing, and a revocation cancels orders", async (context) => {
  const { account } = await chain.runTerminal(1, "balance");
  const path = getScratchPath("reader.key");
  const publicKey = (await runTuvalo("key", "create-trade-key", "--account", account, "--output", path)).trim();
  await assertSuccess(1, `key authorize --public-key ${publicKey} --read-only`);
  const [{ oracle_price: price }] = (await chain.runTerminal(1, "markets")).markets;
  const { id } = await chain.runTerminal(1, `order place buy 0.01 BTCUSDC --price ${Math.round(price * 0.95)}`);

  const asReader = ["--key-file", path, "--genesis", join(devnet.directory, "genesis.toml"), "--json"];
  assert.equal(JSON.parse(await runTuvalo("order", "list", ...asReader)).orders[0].id, id);
  const [listed] = JSON.parse(await runTuvalo("key", "list", ...asReader)).keys;
  assert.deepEqual([listed.public_key, listed.role], [publicKey, "read_only"]);
  assert.match((await runTuvaloToExit(["order", "cancel-all", ...asReader])).errors, /had no effect: read_only_key/);

  const reader = await connectTrader(context, devnet, parseKeyFile(await readFile(path, "utf8")));
  const cancel = await reader.cancelOrder({ clientOrderId: BigInt(id), market: 0 }).waitUntilFinal(timeoutMs);
  assert.equal(cancel.state, "dropped");
  const { openOrders, keys } = await reader.readAccount();
  assert.deepEqual([openOrders.length, keys.map(({ role }) => role)], [1, ["read_only"]]);

  const server = await SharedGateway.create(devnet);
  await copyFile(path, server.getKeyPath("reader"));
  await server.start();
  context.after(() => server.stop());
  const gateway = await server.connectTo("reader");
  assert.equal((await gateway.call("GET", "/fapi/v1/openOrders")).length, 1);
  assert.equal((await gateway.call("GET", "/fapi/v2/account")).canTrade, false);
  assert.equal((await gateway.call("GET", "/tuvalo/v1/keys"))[0].publicKey, publicKey);
  assert.equal((await gateway.call("POST", "/fapi/v1/leverage", { symbol: "BTCUSDC", leverage: 2 })).code, -2015);

  await assertSuccess(1, `key revoke --public-key ${publicKey} --cancel-orders`);
  assert.deepEqual((await chain.runTerminal(1, "order list")).orders, []);
  assert.deepEqual((await chain.runTerminal(1, "key list")).keys, []);
});

test("voted fee tiers pay a rebate, and the gateway reports it with the rates and a transfer", async (context) => {
  const tiers = "fee_tiers = [{min_volume_micro_usd = 100000000, maker_fee_ppm = -100, taker_fee_ppm = 300}]";
  await writeFile(getScratchPath("tiers.toml"), `name = "BTCUSDC"\n${tiers}\n`);
  await chain.voteWithQuorum("market", "--file", getScratchPath("tiers.toml"));
  const getRates = async () => (await chain.runTerminal(2, "fees")).markets[0];
  await waitUntil("the tiers apply", async () => (await getRates()).next_tier_volume === "100.000000");
  const gateway = await chain.startGateway(2);
  const callGateway = (path, parameters) => gateway.call("GET", `/fapi/${path}`, parameters);
  await gateway.waitForState("live");

  const [{ oracle_price: price }] = (await chain.runTerminal(2, "markets")).markets;
  await chain.runTerminal(2, `order place sell 0.02 BTCUSDC --price ${price}`);
  for (let count = 0; count < 2; ++count) await chain.runTerminal(3, `order place buy 0.01 BTCUSDC --price ${price}`);
  await chain.runTerminal(3, `transfer 7 --to ${(await chain.runTerminal(2, "balance")).account}`);
  const { tier, maker_fee_ppm: makerFeePpm } = await getRates();
  assert.deepEqual([tier, makerFeePpm], [1, -100]);

  const incomes = await waitUntil("the gateway has the transfer", async () => {
    const rows = await callGateway("v1/income");
    return rows.at?.(-1)?.incomeType === "INTERNAL_TRANSFER" && rows;
  });
  const getFee = (rate) => Number((price * 0.01 * rate).toFixed(6));
  assert.deepEqual(
    incomes.slice(-3).map(({ incomeType, income }) => [incomeType, Number(income)]),
    [
      ["COMMISSION", -getFee(150e-6)],
      ["COMMISSION", getFee(100e-6)],
      ["INTERNAL_TRANSFER", 7],
    ],
  );
  const rates = await callGateway("v1/commissionRate", { symbol: "BTCUSDC" });
  assert.deepEqual([Number(rates.makerCommissionRate), Number(rates.takerCommissionRate)], [-0.0001, 0.0003]);
  assert.equal((await callGateway("v2/account")).feeTier, 1);
  assert.equal((await callGateway("v1/accountConfig")).canTrade, true);

  const maker = await connectTrader(context, devnet, await readKeys(devnet, 2));
  const { rollingVolume } = await maker.readAccountSummary();
  assert.equal(rollingVolume, BigInt(Math.round(price * 0.02e6)));
  const rebates = (await maker.readMarkets()).markets.map(
    ({ parameters }) => getFeeRates(parameters, rollingVolume).makerFeePpm,
  );
  assert.deepEqual(rebates, [-100, 150]);
  const [market] = (await maker.readMarkets()).markets;
  assert.throws(() => getFeeRates(market, rollingVolume), /market must be the `parameters` of a market/);
});

test("a sub-account discloses a fill that earned a rebate", async () => {
  await assertSuccess(2, "key register --sub-account 1");
  await assertSuccess(2, "transfer 5000 --to-sub-account 1");
  const [{ oracle_price: price }] = (await chain.runTerminal(2, "markets")).markets;
  await assertSuccess(2, `order place sell 0.02 BTCUSDC --price ${price} --sub-account 1`);
  for (let count = 0; count < 2; ++count) await assertSuccess(3, `order place buy 0.01 BTCUSDC --price ${price}`);
  const { viewerKey } = deriveSubAccount(await readKeys(devnet, 2), 1);
  const fill = (await waitForEntries(viewerKey, (found) => found.length === 3)).at(-1);
  assert.ok(fill.fee < 0n);

  const [path, url] = [getScratchPath("fill.toml"), nodes.observers[0].http_url];
  const source = ["--key-file", await writeKeyFile(devnet, 2), "--sub-account", 1, "--url", url];
  const claim = [
    "--stealth-address",
    Buffer.from(fill.stealthAddress).toString("hex"),
    "--message",
    "audit",
    "--output",
    path,
  ];
  await runTuvalo("disclosure", "create", ...source, ...claim);
  assert.match(await runTuvalo("disclosure", "verify", path, "--url", url), new RegExp(`"fee": ?${fill.fee}\\b`));
});

test("a vote names the venue", async () => {
  const getStaking = () => fetchJson(`${nodes.validators[0].http_url}/v1/staking`);
  const [{ operator_key: operatorKey }] = (await getStaking()).operators;
  await chain.voteWithQuorum("venue", "--operator-key", operatorKey, "--fee-share-bps", 2000);
  const venue = await waitUntil("the vote has taken effect", async () => (await getStaking()).venue);
  assert.deepEqual(venue, { operator_key: operatorKey, fee_share_bps: 2000 });
});
