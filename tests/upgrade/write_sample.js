// Writes tests/samples/release-VERSION.tar.xz: a devnet of this release that was killed under load, and what it shows
// after a copy restarts. scripts/write-release-sample runs it with the clock set back.
import assert from "node:assert/strict";
import { cp, readFile, readlink, rm, symlink, writeFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { formatAccountId, parseKeyFile, Trader } from "@tuvalo/sdk";

import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import { Devnet, runProgram, runTuvalo } from "../harness/devnet.js";
import * as observations from "../harness/observations.js";

const [release] = (await runTuvalo("--version")).match(/\d+\.\d+\.\d+/);

// The genesis fixes the ports. These are below the range from which other devnets choose.
const BASE_PORT = 9300;
// Traders 0 to 4 use market 0 and are idle at the end. Traders 5 to 9 use market 1 until the nodes are killed.
const TRADERS_PER_MARKET = 5;
const GATEWAY_TRADER = 10;
const BLOCK_INTERVAL_MS = 250;
const BURST_INTERVAL_BLOCKS = 6;

let randomState = 1;
function drawInteger(count) {
  randomState = (randomState * 48_271) % 2_147_483_647;
  return randomState % count;
}
const drawElement = (...elements) => elements[drawInteger(elements.length)];

const markets = ["BTCUSDC", "ETHUSDC"].map(
  (name) => `{name = "${name}", tick_mantissa = 1, tick_decimals = 1, \
lot_mantissa = 1, lot_decimals = 3, tick_lot_value_micro_usd = 100}`,
);
const devnet = await Devnet.start(
  ...["--proof-profile", "none", "--markets", 2, "--set-chain", `markets=[${markets}]`],
  ...["--base-port", BASE_PORT, "--traders", 11, "--epoch-blocks", 72_000, "--snapshot-blocks", 70],
  ...["--set-chain", `block_interval_ms=${BLOCK_INTERVAL_MS}`, "--key-seed", "sample"],
);
const { chain_id: chainId, validators, observers } = await devnet.readNodes();
const chain = Object.assign(new GatewayDevnet(), { devnet, validators });

const traders = [];
for (let index = 0; index < 2 * TRADERS_PER_MARKET; ++index) {
  const keyPath = join(devnet.scratchDirectory, `trader-${index}.key`);
  await devnet.runCommand("trader-key", "--trader", index, "--output", keyPath);
  const signer = parseKeyFile(await readFile(keyPath, "utf8"));
  const client = await new Trader({ chainId, seeds: [validators[0].client_address], signer }).connect();
  traders.push({ client, signer, market: Math.floor(index / TRADERS_PER_MARKET), lastOrderId: 0n });
}
const firstPrices = (await traders[0].client.readMarkets()).markets.map((market) => market.oraclePrice);
const prices = [...firstPrices];
const deposits = [];

async function attestDeposit(fields) {
  const deposit = { id: 1_000_000 + deposits.length, ...fields };
  deposits.push(deposit);
  for (const validator of validators) {
    await observations.callOperator(devnet, validator, "/v1/deposits", { deposits: [deposit] });
  }
}

function submitAction(trader) {
  const { client, market } = trader;
  const drawPrice = (rangeBps) => (prices[market] * BigInt(10_000 - rangeBps + drawInteger(2 * rangeBps))) / 10_000n;
  const size = (drawElement(5n, 300n, 30_000n, 80_000n) * 10_000n) / prices[market];
  const known = { clientOrderId: BigInt(Math.max(1, Number(trader.lastOrderId) - drawInteger(5))), market };
  const place = (fields) =>
    client.placeOrder({
      clientOrderId: ++trader.lastOrderId,
      market,
      side: drawElement("buy", "sell"),
      size,
      ...fields,
    });
  const placeLimit = () =>
    place({
      price: drawPrice(40),
      timeInForce: drawElement("gtc", "gtc", "post_only", "ioc", "fok"),
      reduceOnly: drawInteger(8) === 0,
    });
  const rareOperation = drawElement(
    { kind: "cancelAll", market, scope: drawElement("all", "resting", "triggers") },
    { kind: "setDeadManSwitch", market, timeoutMs: drawElement(0, 1_000, 5_000) },
    { kind: "setLeverage", market, leverage: drawElement(10, 20, 20, 50) },
    { kind: "transferIsolatedMargin", market, amount: drawElement(-50_000_000n, 50_000_000n) },
    { kind: "withdraw", amount: 20_000_000n, destination: new Uint8Array(32).fill(drawInteger(2), 12) },
  );
  // These orders change with time or the mark, so the accounts that tests compare, which are on market 0, have none.
  const extendedActions = [
    () => place({ price: drawPrice(40), pegOffset: drawElement(-20n, 20n) }),
    () => place({ price: drawPrice(40), expiryTimeMs: BigInt(Date.now() + drawElement(2_000, 60_000)) }),
    () => place({ price: drawPrice(40), takeProfitPrice: drawPrice(300), stopLossPrice: drawPrice(300) }),
    () => place({ type: "market", trigger: "trailing_stop", trailingBps: 100 }),
    () => client.submitOperation({ kind: "setMakerProtection", market, windowMs: 1_000, maxSize: 0n, maxFillCount: 9 }),
  ];
  drawElement(
    ...(market === 1 ? extendedActions : []),
    ...Array(5).fill(placeLimit),
    () => place({ type: "market" }),
    () =>
      place({
        type: "market",
        trigger: drawElement("stop", "take_profit"),
        triggerPrice: drawPrice(300),
        reduceOnly: drawInteger(2) === 0,
      }),
    () => client.cancelOrder(known),
    () => client.submitOperation({ kind: "modifyOrder", ...known, price: drawPrice(40), size }),
    () => client.submitOperation(rareOperation),
  )();
}

async function setPrice(market, price) {
  prices[market] = price;
  await chain.setPrice(market, Number(price));
}

async function runLoad(markets, burstCount) {
  const active = traders.filter((trader) => markets.includes(trader.market));
  const firstHeight = await chain.getHeight();
  for (let burstIndex = 0; burstIndex < burstCount; ++burstIndex) {
    await chain.waitForHeight(firstHeight + burstIndex * BURST_INTERVAL_BLOCKS);
    const { market, signer } = drawElement(...active);
    await Promise.all([
      setPrice(market, (firstPrices[market] * BigInt(940 + drawInteger(120))) / 1_000n),
      attestDeposit({ account: formatAccountId(signer.accountId), amount: 700_000_000 }),
    ]);
    for (let count = 0; count < 150; ++count) submitAction(drawElement(...active));
  }
}

// The voted change is still scheduled when the nodes are killed.
async function runOperators() {
  const path = join(devnet.scratchDirectory, "parameters.toml");
  await writeFile(path, "epoch_blocks = 36000\n");
  await Promise.all(
    [0, 1, 2].map((index) => observations.runAsOperator(devnet, index, "vote", "parameters", "--file", path)),
  );
  const account = (await runTuvalo("stake", "id", "--keys", join(devnet.directory, "validator-0/keys"))).trim();
  await attestDeposit({ target: "operator_balance", account, amount: 100_000_000 });
  await attestDeposit({ target: "insurance_fund", amount: 500_000_000 });
  await chain.waitForHeight((await chain.getHeight()) + 4);
  const destination = "cd".repeat(20);
  const options = ["--amount", 5, "--destination", destination, "--output", `${path}.proof`];
  await observations.runAsOperator(devnet, 0, "stake", "withdraw", ...options);
}

async function placeGatewayOrders(gateway) {
  const order = { symbol: "BTCUSDC", side: "BUY", quantity: "0.002", newOrderRespType: "RESULT" };
  const price = String(firstPrices[0] / 20n);
  const ask = { clientOrderId: 1n << 40n, market: 0, side: "sell", price: (firstPrices[0] * 101n) / 100n, size: 10n };
  const placeAsk = ({ client }) => {
    client.submitOperation({ kind: "setDeadManSwitch", market: 0, timeoutMs: 0 });
    client.submitOperation({ kind: "cancelAll", market: 0, scope: "resting" });
    return sleep(200).then(() => client.placeOrder(ask).waitUntilFinal());
  };
  await Promise.all(traders.slice(0, TRADERS_PER_MARKET).map(placeAsk));
  const variants = { resting: { type: "LIMIT", timeInForce: "GTC", price }, filled: { type: "MARKET" } };
  const orders = [];
  for (const [name, fields] of Object.entries(variants)) {
    await gateway.call("POST", "/fapi/v1/order", { ...order, ...fields, newClientOrderId: name });
    const reply = await gateway.call("GET", "/fapi/v1/order", { origClientOrderId: name });
    const { clientOrderId, orderId, status, origQty, executedQty } = reply;
    orders.push({ clientOrderId, orderId, status, origQty, executedQty });
  }
  return orders;
}

// Pauses all validators, with two of them locked on a block that none has finalized. The first pair votes, the third
// validator then completes the certificate, and one of the pair reads it. Two commit votes are no quorum.
async function lockWithoutFinality() {
  const { leader } = await observations.fetchJson(`${validators[0].http_url}/v1/status`);
  for (const runningOffsets of [[0, 1], [2], [0], []]) {
    const getPid = (offset) => validators[(leader + offset) % validators.length].pid;
    for (const offset of [0, 1, 2, 3]) if (!runningOffsets.includes(offset)) process.kill(getPid(offset), "SIGSTOP");
    for (const offset of runningOffsets) process.kill(getPid(offset), "SIGCONT");
    await sleep(runningOffsets.length === 2 ? BLOCK_INTERVAL_MS + 15 : 25);
  }
}

try {
  for (const { client, market } of [traders[1], traders[6]]) {
    client.submitOperation({ kind: "setMarginMode", market, mode: "isolated" });
  }
  const [withdrawal] = await Promise.all([
    observations.runAsTrader(devnet, 0, "withdraw", 250, "--destination", "ab".repeat(20)),
    observations.runAsTrader(devnet, 5, "transfer", 100, "--to", formatAccountId(traders[7].signer.accountId)),
  ]);
  await Promise.all([runLoad([0, 1], 4), runOperators()]);
  await setPrice(0, firstPrices[0]);
  const gateway = await chain.startGateway(GATEWAY_TRADER);
  const gatewayOrders = await placeGatewayOrders(gateway);
  const stateOptions = ["--state-file", join(devnet.directory, "history-state")];
  await Promise.all([
    runLoad([1], 2),
    observations.readStatement(devnet, observers[0], TRADERS_PER_MARKET, ...stateOptions),
  ]);
  await runLoad([1], 1);
  await lockWithoutFinality();

  for (const { pid } of [...validators, ...observers, gateway]) process.kill(pid, "SIGKILL");
  const killTimeMs = Date.now();
  for (const { client } of traders) client.close();
  await devnet.runCommand("down");
  // Updates take 32 KiB per block and do not compress. Three validators lose theirs, as if their retention had ended.
  for (const { data_dir: directory } of validators.slice(1))
    await rm(join(directory, "results/updates"), { recursive: true });
  const sampleDirectory = join(devnet.scratchDirectory, "sample");
  await cp(devnet.directory, join(sampleDirectory, "devnet"), { recursive: true });
  // An absolute link would not survive extraction elsewhere.
  const credentialsPath = join(sampleDirectory, `devnet/gateway-${GATEWAY_TRADER}/data/credentials.toml`);
  const linkTarget = await readlink(credentialsPath).catch(() => undefined);
  if (linkTarget) {
    await rm(credentialsPath);
    await symlink(join("..", basename(linkTarget)), credentialsPath);
  }

  await chain.startValidators();
  let lastHeight = 80;
  while ((await observations.waitForBlock(observers[0], lastHeight + 1)).time_ms <= killTimeMs) ++lastHeight;
  const expected = { chainId, withdrawal, gatewayOrders, deposit: deposits[0], accounts: {}, statements: [] };
  const startLines = [...(await readFile(validators[0].log_file, "utf8")).matchAll(/starting at height (\d+)/g)];
  expected.storedHeight = Number(startLines.at(-1)[1]);
  assert.ok(lastHeight > expected.storedHeight, "no block was in flight at the kill; run the script again");
  expected.blocks = await observations.readBlocks(observers[0], lastHeight);
  expected.withdrawalProof = await observations.proveWithdrawal(devnet, observers[0], withdrawal);
  for (let index = 0; index <= GATEWAY_TRADER; ++index) {
    const entries = await observations.readStatement(devnet, observers[0], index);
    expected.statements.push(entries.filter((entry) => entry.height <= lastHeight));
    if (traders[index]?.market !== 1) expected.accounts[index] = await observations.readAccount(devnet, index);
  }
  await devnet.runCommand("down");
  await writeFile(join(sampleDirectory, "expected.json"), JSON.stringify(expected));
  const excluded = ["log", "LOG", "process.toml", "devnet.json"].map((name) => `--exclude=${name}`);
  await runProgram("tar", [
    "--use-compress-program=xz -9",
    "-cSf",
    observations.getSamplePath(release),
    "-C",
    sampleDirectory,
    ...excluded,
    "devnet",
    "expected.json",
  ]);
} finally {
  for (const { client } of traders) client.close();
  await chain.stop();
}
