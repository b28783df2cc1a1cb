// A request affects only the order that it names, and is refused for its true cause.
import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, readFile, rm, utimes, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { runWithNode } from "../web/node_testing.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, openSocket, placeOrder } from "./order_testing.js";
import { SharedGateway } from "./shared_gateway.js";

let devnet, gateway;

before(async () => {
  devnet = await GatewayDevnet.start("--epoch-blocks", 60, "--set-chain", "parameters.governance_delay_blocks=5");
  gateway = await devnet.startGateway(0);
  await devnet.runTerminal(1, "order place sell 0.5 BTCUSDC --price 100000");
});
after(() => devnet?.stop());

const readStatus = async () => (await gateway.send("GET", "/tuvalo/v1/status")).body;

test("G73: an atomic cancel of a rejected order leaves its retry open", async () => {
  const quote = { ...BID, timeInForce: "GTX", newClientOrderId: "quote", newOrderRespType: "RESULT" };
  await waitUntil("the quote is rejected", async () => {
    return (await gateway.call("POST", "/fapi/v1/order", { ...quote, price: "100000" })).code === -5022;
  });
  const rejected = await getOrder(gateway, "quote");
  await placeOrder(gateway, "quote", { timeInForce: "GTX" });
  const reply = await callUntilAnswered(gateway, "POST", "batchOrders", {
    atomic: true,
    cancelOrders: JSON.stringify([{ orderId: rejected.orderId }]),
    batchOrders: JSON.stringify([{ ...BID, timeInForce: "GTX" }]),
  });
  assert.equal((await getOrder(gateway, "quote")).status, "NEW");
  assert.equal(reply.code, -2011);
});

test("G74: a halt refuses a modify and a change of leverage, and sends neither", async () => {
  const { orderId } = await placeOrder(gateway, "resting");
  devnet.signalValidators("SIGSTOP", 2);
  try {
    await gateway.waitForState("stalled");
    const { sent_bundle_count: bundleCount } = await readStatus();
    for (const [method, path, parameters] of [
      ["PUT", "order", { orderId, price: "99100", quantity: "0.5" }],
      ["POST", "leverage", { symbol: BID.symbol, leverage: 7 }],
    ]) {
      const { code, msg } = await gateway.call(method, `/fapi/v1/${path}`, parameters);
      assert.equal(code, -1001, msg);
    }
    assert.equal((await readStatus()).sent_bundle_count, bundleCount);
  } finally {
    devnet.signalValidators("SIGCONT", 2);
  }
  await gateway.waitForState("live");
});

test("G81: a client order id that is not the order's is refused, and the stream limit is a quota", async (context) => {
  const { orderId } = await placeOrder(gateway, "mine");
  const reply = await callUntilAnswered(gateway, "DELETE", "order", { orderId, origClientOrderId: "unused" });
  assert.equal(reply.code, -1130);
  assert.equal((await getOrder(gateway, "mine")).status, "NEW");

  const socket = await openSocket(gateway, "/ws");
  context.after(() => socket.terminate());
  const names = Array.from({ length: 1025 }, (_, index) => `market${index}@markPrice`);
  socket.send(JSON.stringify({ id: 1, method: "SUBSCRIBE", params: names }));
  assert.equal((await waitUntil("the request has a reply", () => socket.messages[0])).error.code, -1003);
});

test("G81: a valid API key never gets -2015 while its account is reloaded", async (context) => {
  const shared = await SharedGateway.create(devnet.devnet);
  await shared.addTrader("trader", 2);
  await shared.start();
  context.after(() => shared.stop());
  const account = await shared.connectTo("trader");
  await shared.waitForLog(/account trader is ready/);
  const logLength = shared.log.length;
  await utimes(shared.getKeyPath("trader"), new Date(), new Date());
  const codes = new Set();
  await waitUntil("the account is ready again", async () => {
    codes.add((await account.call("GET", "/fapi/v1/openOrders")).code);
    return shared.log.includes("account trader is ready", logLength);
  });
  assert.ok(!codes.has(-2015), [...codes].join());
  account.api_key = "0".repeat(64);
  assert.equal((await account.call("GET", "/fapi/v1/openOrders")).code, -2015);
});

test("G75: a list for an orderId that a restored journal lacks is an error", async () => {
  const journalDirectory = join(dirname(gateway.config_file), "data/journal");
  const backupDirectory = join(devnet.devnet.scratchDirectory, "backup");
  await stopProcess(gateway);
  await cp(journalDirectory, backupDirectory, { recursive: true });
  gateway = await devnet.startGateway(0);
  const buy = await placeOrder(gateway, "buy", { price: "100000" });
  const stop = await placeOrder(gateway, "stop", { side: "SELL", type: "STOP", stopPrice: "95000", price: "94000" });
  await stopProcess(gateway);
  await rm(journalDirectory, { recursive: true });
  await cp(backupDirectory, journalDirectory, { recursive: true });
  gateway = await devnet.startGateway(0);
  for (const [path, name, order] of [
    ["userTrades", "orderId", buy],
    ["openAlgoOrders", "algoId", stop],
  ]) {
    assert.equal((await callUntilAnswered(gateway, "GET", path, { [name]: order.chainOrderId })).length, 1, path);
    assert.equal((await gateway.call("GET", `/fapi/v1/${path}`, { [name]: order.orderId })).code, -1007, path);
  }
});

test("G78: a market that may have an announced settlement price has no estimate of it", async () => {
  const readEstimate = async () =>
    (await callUntilAnswered(gateway, "GET", "premiumIndex", { symbol: "ETHUSDC" })).estimatedSettlePrice;
  assert.ok(Number(await readEstimate()) > 0);
  await devnet.voteWithQuorum("delist", "ETHUSDC");
  await waitUntil("the estimate is unknown", async () => (await readEstimate()) === "NaN");
});

test("G80: the gateway stores a validator's new address while it runs", async () => {
  const { http_url: url, client_address: oldAddress } = devnet.validators[3];
  const address = oldAddress.replace("127.0.0.1", "localhost");
  const keyDirectory = join(devnet.devnet.directory, "validator-3/keys");
  await runTuvalo("stake", "update", "--url", url, "--keys", keyDirectory, "--client-address", address);
  const path = join(dirname(gateway.config_file), "data/validators.toml");
  await waitUntil("validators.toml has the address", async () => (await readFile(path, "utf8")).includes(address));
});

test("S17: requests without an API key have a limit of their own, which the account's do not share", async (context) => {
  const venue = createServer(() => {}).listen(0, "127.0.0.1");
  context.after(() => venue.close().closeAllConnections());
  await once(venue, "listening");
  await stopProcess(gateway);
  const settings = `reference_url = "http://127.0.0.1:${venue.address().port}"\nmax_account_pending_requests = 1\n`;
  const config = await readFile(gateway.config_file, "utf8");
  await writeFile(gateway.config_file, settings + config.replace(/^max_account_pending_requests.*$/m, ""));
  await runWithNode("gateway", gateway.config_file, async () => {
    await gateway.waitForState("live");
    const fetchDepthCode = async () => (await (await fetch(`${gateway.url}/fapi/v1/depth?symbol=BTCUSDC`)).json()).code;
    await waitUntil("a request without a key is refused while the account's are answered", async () => {
      const codes = Promise.all([1, 2, 3].map(fetchDepthCode));
      const lists = await Promise.all([1, 2, 3].map(() => callUntilAnswered(gateway, "GET", "openOrders")));
      return (await codes).includes(-1003) && lists.every(Array.isArray);
    });
  });
});
