// Replies, lists and events stay true around refused cancels, waiting orders, new markets and revoked keys.
import assert from "node:assert/strict";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { assertFields } from "./ccxt_testing.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, openSocket, openUserStream, placeOrder } from "./order_testing.js";

let devnet, gateway;

before(async () => {
  devnet = await GatewayDevnet.start("--set-chain", "parameters.governance_delay_blocks=5");
  gateway = await devnet.startGateway(0);
  await devnet.runTerminal(1, "order place sell 0.5 BTCUSDC --price 100000");
});
after(() => devnet?.stop());

/** Returns the name of a refused order whose cancel the chain refused too. */
function refuseOrderAndCancel() {
  return waitUntil("a cancel reaches the chain after its order's refusal", async () => {
    const order = await gateway.call("POST", "/fapi/v1/order", {
      ...BID,
      price: "100000",
      timeInForce: "GTX",
      newClientOrderId: crypto.randomUUID(),
    });
    const cancel = await gateway.call("DELETE", "/fapi/v1/order", { orderId: order.orderId });
    return cancel.code === -2011 && cancel.msg.includes("unknown_order") && order.clientOrderId;
  });
}

test("a failed cancel does not cancel the resent order", async () => {
  assertFields(await placeOrder(gateway, await refuseOrderAndCancel()), { status: "NEW" });
});

test("a retry that arrives before its order has an outcome is never sent", async () => {
  const blocker = { ...BID, newClientOrderId: await refuseOrderAndCancel() };
  const retry = { ...BID, newClientOrderId: "early-retry" };
  const batchOrders = JSON.stringify([{ ...retry, price: "100000", timeInForce: "GTX" }, blocker, retry]);
  const reply = await gateway.call("POST", "/fapi/v1/batchOrders", { batchOrders, newOrderRespType: "RESULT" });
  assert.ok([-1001, -1007].includes((reply.data ?? reply)[2].code), JSON.stringify(reply));
});

test("an order that waits behind a change of leverage is listed", async () => {
  const order = { ...BID, timeInForce: "IOC" };
  // The order of three connections is not certain, so an attempt can miss the time in which the change is pending.
  const queued = await waitUntil(
    "a waiting order is listed",
    async () => {
      const change = gateway.call("POST", "/fapi/v1/leverage", { symbol: "BTCUSDC", leverage: 10 });
      await gateway.send("GET", "/fapi/v1/time");
      const batch = gateway.call("POST", "/fapi/v1/batchOrders", {
        batchOrders: JSON.stringify([order, order]),
        newOrderRespType: "RESULT",
      });
      await gateway.send("GET", "/fapi/v1/time");
      const [orders, results] = await Promise.all([callUntilAnswered(gateway, "GET", "openOrders"), batch, change]);
      return (
        results[1]?.stage === "saved" &&
        orders.find(({ stage, orderId }) => stage === "queued" && orderId === results[1].orderId)
      );
    },
    60_000,
  );
  assertFields(queued, { status: "NEW", submitTimeUs: null });
});

test("the lists accept a chainOrderId", async () => {
  const { chainOrderId: orderId } = await placeOrder(gateway, "taker", { price: "100000" });
  const { chainOrderId: algoId } = await placeOrder(gateway, "stop", { type: "STOP", stopPrice: "105000" });
  const queries = {
    userTrades: { orderId },
    allOrders: { orderId, limit: 1 },
    openAlgoOrders: { algoId },
    allAlgoOrders: { algoId },
  };
  for (const [path, parameters] of Object.entries(queries)) {
    assert.equal((await callUntilAnswered(gateway, "GET", path, parameters)).length, 1, path);
  }
});

test("a modify refuses the options that it cannot apply", async () => {
  const { orderId } = await placeOrder(gateway, "modified");
  const options = {
    timeInForce: "GTX",
    type: "MARKET",
    stopPrice: "1",
    maxSlippageBps: 1,
    newClientOrderId: "renamed",
    positionSide: "LONG",
    selfTradePreventionMode: "NONE",
  };
  for (const [name, value] of Object.entries(options)) {
    const reply = await gateway.call("PUT", "/fapi/v1/order", { ...BID, orderId, [name]: value });
    assert.match(reply.msg ?? "no error", new RegExp(name));
  }
});

test("an ACCOUNT_UPDATE has the mark of its fill, and follows a transfer of margin", async () => {
  const symbol = "ETHUSDC";
  await callUntilAnswered(gateway, "POST", "marginType", { symbol, marginType: "ISOLATED" });
  await callUntilAnswered(gateway, "POST", "leverage", { symbol, leverage: 5 });
  await devnet.runTerminal(1, "order place sell 2 ETHUSDC --price 4000");
  await placeOrder(gateway, "entry", { symbol, price: "4000", quantity: "2" });
  await devnet.runTerminal(1, "order place buy 1 ETHUSDC --price 3900");
  await placeOrder(gateway, "exit", {
    symbol,
    side: "SELL",
    type: "STOP",
    stopPrice: "3950",
    price: "3900",
    quantity: "1",
  });
  const stream = await openUserStream(gateway);
  const waitForPosition = (cause) =>
    waitUntil(
      `an event has the cause ${cause}`,
      () => stream.messages.find(({ a }) => a?.m === cause && a.P[0].pa === "1.000")?.a.P[0],
      30_000,
    );
  await devnet.setPrice(1, 39_000);
  assertFields(await waitForPosition("ORDER"), { up: "-100.000000" });

  await gateway.call("POST", "/fapi/v1/positionMargin", { symbol, amount: 100, type: 1 });
  const { iw: margin } = await waitForPosition("MARGIN_TRANSFER");
  assertFields((await gateway.call("GET", "/fapi/v3/positionRisk", { symbol }))[0], { isolatedWallet: margin });
  assert.ok(!stream.messages.some(({ e: type }) => type === "ACCOUNT_CONFIG_UPDATE"));
  stream.close();
});

test("a fill in a market that the gateway has not read yet has its true value", async () => {
  const marketFile = join(devnet.devnet.scratchDirectory, "market.toml");
  const units = "tick_mantissa = 1\ntick_decimals = 1\nlot_mantissa = 1\nlot_decimals = 3\n";
  await writeFile(marketFile, `name = "NEWUSDC"\n${units}tick_lot_value_micro_usd = 100\n`);
  process.kill(gateway.pid, "SIGSTOP");
  try {
    await devnet.voteWithQuorum("market", "--file", marketFile);
    for (const { http_url: url } of devnet.validators) {
      await waitUntil("the market is listed", async () =>
        /NEWUSDC/.test(await (await fetch(`${url}/v1/markets`)).text()),
      );
    }
    await devnet.setPrice(2, 1_000_000);
    await devnet.waitForHeight((await devnet.getHeight()) + 40);
    await devnet.runTerminal(1, "order place sell 0.1 NEWUSDC --price 100000");
    await devnet.runTerminal(0, "order place buy 0.1 NEWUSDC --price 100000");
  } finally {
    process.kill(gateway.pid, "SIGCONT");
  }
  const readTrade = async () => (await gateway.call("GET", "/fapi/v1/userTrades", { symbol: "NEWUSDC" }))[0];
  assertFields(await waitUntil("the trade is listed", readTrade), { quoteQty: "10000.000000" });
});

test("a gateway with a revoked key says so everywhere, and catches up once it is authorized again", async () => {
  const { directory, scratchDirectory } = devnet.devnet;
  const accountKey = join(scratchDirectory, "account.key");
  await devnet.devnet.runCommand("trader-key", "--trader", 2, "--output", accountKey);
  const { account } = await devnet.runTerminal(2, "balance");
  await mkdir(join(directory, "gateway-2"));
  const output = await runTuvalo(
    "key",
    "create-trade-key",
    "--account",
    account,
    "--output",
    join(directory, "gateway-2/trader.key"),
  );
  const [publicKey] = output.match(/\b[0-9a-f]{64}\b/);
  const keyOptions = [
    "--key-file",
    accountKey,
    "--public-key",
    publicKey,
    "--genesis",
    join(directory, "genesis.toml"),
  ];
  await runTuvalo("key", "authorize", ...keyOptions, "--hours", 1);
  const revoked = await devnet.startGateway(2);
  const stream = await openUserStream(revoked);
  await placeOrder(revoked, "bid", { price: "99900" });

  await runTuvalo("key", "revoke", ...keyOptions);
  await waitUntil("a read is refused", async () => (await revoked.call("GET", "/fapi/v3/balance")).code === -2015);
  await devnet.runTerminal(3, "order place sell 0.01 BTCUSDC --price market");
  for (const path of ["order", "openOrders", "allOrders", "userTrades"]) {
    const parameters = path === "order" ? { origClientOrderId: "bid" } : {};
    assert.equal((await revoked.call("GET", `/fapi/v1/${path}`, parameters)).code, -2015, path);
  }
  await revoked.waitForState("unauthorized");
  await waitUntil("the user stream has closed", () => stream.readyState === stream.CLOSED);
  await assert.rejects(openSocket(revoked, new URL(stream.url).pathname), /401/);

  await runTuvalo("key", "authorize", ...keyOptions, "--hours", 1);
  await revoked.waitForState("live");
  assertFields(await getOrder(revoked, "bid"), { status: "FILLED" });
});
