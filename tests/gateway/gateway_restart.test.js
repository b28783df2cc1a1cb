// A gateway is killed with orders in flight. The truth is the counterparty's fills and the validators' position.
import assert from "node:assert/strict";
import { cp, rename, rm } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, describe, it } from "node:test";

import { connectTrader, makeOrder, readKeys, submitUntilSaved, timeoutMs } from "../../sdk/typescript/test/support.js";
import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet, SNAPSHOT_BLOCKS, stopProcess } from "./gateway_devnet.js";
import { callUntilAnswered } from "./order_testing.js";

const ORDER = { symbol: "BTCUSDC", side: "BUY", type: "MARKET", quantity: "0.001" };
const ORDER_COUNT = 200;
let devnet, maker;

function placeOrder(gateway, name, responseType) {
  return gateway.call("POST", "/fapi/v1/order", { ...ORDER, newClientOrderId: name, newOrderRespType: responseType });
}

function getOrder(gateway, name) {
  return waitUntil(`${name} has an outcome`, async () => {
    const order = await gateway.call("GET", "/fapi/v1/order", { origClientOrderId: name });
    return order.code !== -1007 && order;
  });
}

async function getPositionLots(gateway) {
  const [position] = await gateway.call("GET", "/fapi/v3/positionRisk");
  return Math.round(Number(position?.positionAmt ?? 0) * 1000);
}

async function killAndResend(traderIndex, downBlockCount) {
  let gateway = await devnet.startGateway(traderIndex);
  const names = Array.from({ length: ORDER_COUNT }, (_, index) => `order-${index}`);
  const acknowledged = new Set();
  await Promise.allSettled(
    names.map(async (name) => {
      if ((await placeOrder(gateway, name, "ACK")).orderId) acknowledged.add(name);
      if (acknowledged.size === 20) process.kill(gateway.pid, "SIGKILL");
    }),
  );
  await devnet.waitForHeight((await devnet.getHeight()) + downBlockCount);
  gateway = await devnet.startGateway(traderIndex);

  const orders = await Promise.all(names.map((name) => getOrder(gateway, name)));
  const filledCount = orders.filter((order) => order.status === "FILLED").length;
  for (const [index, order] of orders.entries()) {
    const isNeverSent = order.code === -2013 && !acknowledged.has(names[index]);
    assert.ok(order.status === "FILLED" || order.stage === "dropped" || isNeverSent, JSON.stringify(order));
  }
  assert.ok(filledCount > 0);
  assert.equal(await getPositionLots(gateway), filledCount);

  // A bot that lost every reply sends all orders again, until each has executed.
  const sendUntilExecuted = (name) =>
    waitUntil(`${name} has filled`, async () => {
      await placeOrder(gateway, name, "RESULT");
      return (await getOrder(gateway, name)).status === "FILLED";
    });
  await Promise.all(names.map(sendUntilExecuted));
  assert.equal(await getPositionLots(gateway), ORDER_COUNT);
  assert.equal((await gateway.call("GET", "/fapi/v1/userTrades")).length, ORDER_COUNT);
}

async function reportMissedFills() {
  process.kill(maker.pid, "SIGKILL");
  const taker = await devnet.startGateway(1);
  assert.equal((await placeOrder(taker, "while-maker-is-down", "RESULT")).status, "FILLED");
  maker = await devnet.startGateway(0);
  assert.equal((await getOrder(maker, "resting")).executedQty, "0.401");
  assert.equal((await maker.call("GET", "/fapi/v1/userTrades")).length, 2 * ORDER_COUNT + 1);
  assert.equal(await getPositionLots(maker), -401);
}

async function reportDrop() {
  let gateway = await devnet.startGateway(3);
  // On a slow machine a gateway can listen before it has loaded the account.
  await gateway.waitForState("live");
  devnet.signalValidators("SIGSTOP");
  // A reduce-only order is sent even if the gateway has noticed the stall.
  const lost = gateway
    .call("POST", "/fapi/v1/order", { ...ORDER, reduceOnly: true, newClientOrderId: "lost" })
    .catch(() => {});
  await waitUntil("the order is sent", async () => (await gateway.call("GET", "/tuvalo/v1/orders")).length === 1);
  const { finalized_height: height } = (await gateway.send("GET", "/tuvalo/v1/status")).body;
  process.kill(gateway.pid, "SIGKILL");
  await lost;
  devnet.signalValidators("SIGKILL");
  await devnet.startValidators();
  await devnet.waitForHeight(height + 50);
  gateway = await devnet.startGateway(3);
  const order = await getOrder(gateway, "lost");
  assert.deepEqual([order.status, order.reason, order.executedQty], ["EXPIRED", "dropped", "0.000"]);
}

// A power loss is a kill after which the journal is as it was at an earlier time.
async function retryAfterPowerLoss() {
  let gateway = await devnet.startGateway(1);
  const journal = join(dirname(gateway.config_file), "data/journal");
  const initialLots = await getPositionLots(gateway);
  await cp(journal, `${journal}.old`, { recursive: true });
  const { orderId } = await placeOrder(gateway, "unsynced", "RESULT");
  process.kill(gateway.pid, "SIGKILL");
  await devnet.waitForHeight((await devnet.getHeight()) + 5);
  await rm(journal, { recursive: true });
  await rename(`${journal}.old`, journal);

  gateway = await devnet.startGateway(1);
  assert.equal((await placeOrder(gateway, "unsynced", "ACK")).code, -4116);
  const order = await getOrder(gateway, "unsynced");
  assert.deepEqual([order.status, order.clientOrderId], ["FILLED", "unsynced"]);
  assert.equal((await gateway.call("GET", "/fapi/v1/order", { orderId })).code, -1007);
  assert.equal(await getPositionLots(gateway), initialLots + 1);

  // Without the order's updates, as after a long outage, the ids that the chain remembers identify it.
  process.kill(gateway.pid, "SIGKILL");
  await devnet.waitForHeight((await devnet.getHeight()) + 5);
  await rm(journal, { recursive: true });
  await stopProcess((await devnet.devnet.readNodes()).observers[0]);
  gateway = await devnet.startGateway(1);
  assert.equal((await placeOrder(gateway, "unsynced", "ACK")).code, -4116);
  assert.equal((await gateway.call("GET", "/fapi/v1/order", { origClientOrderId: "unsynced" })).code, -1007);
  assert.equal(await getPositionLots(gateway), initialLots + 1);
  await devnet.startValidators();
  assert.equal((await getOrder(gateway, "unsynced")).status, "FILLED");
}

async function retryAfterTheChainForgotTheId() {
  let gateway = await devnet.startGateway(2);
  const journal = join(dirname(gateway.config_file), "data/journal");
  const initialLots = await getPositionLots(gateway);
  await cp(journal, `${journal}.old`, { recursive: true });
  const forgotten = await placeOrder(gateway, "forgotten", "RESULT");
  assert.equal(forgotten.status, "FILLED");
  process.kill(gateway.pid, "SIGKILL");

  // Another client of the account uses hashed ids until the chain has forgotten the gateway's.
  const other = await connectTrader({ after() {} }, devnet.devnet, await readKeys(devnet.devnet, 2));
  // Less collateral backs fewer ids.
  const amount = (await other.readAccount()).withdrawable - 500_000_000n;
  const destination = new Uint8Array(32).fill(1, 12);
  await submitUntilSaved(() => other.submitOperation({ kind: "withdraw", amount, destination }));
  const order = await makeOrder(other, "buy", { timeInForce: "ioc" });
  let clientOrderId = 2n ** 62n;
  await waitUntil("the chain has forgotten the id", async () => {
    const placeNext = () =>
      other.placeOrder({ ...order, price: order.price / 2n, clientOrderId: (clientOrderId += 1000n) });
    await Promise.all(Array.from({ length: 200 }, () => placeNext().waitUntilFinal(timeoutMs)));
    return (await other.readAccountWithUsedIds()).usedIdRuns.every(
      ({ first }) => first !== BigInt(forgotten.chainOrderId),
    );
  }).finally(() => other.close());
  await devnet.pruneUpdates();
  // The statement would reveal the order, since it filled.
  await stopProcess((await devnet.devnet.readNodes()).observers[0]);
  await rm(journal, { recursive: true });
  await rename(`${journal}.old`, journal);

  for (let startCount = 0; startCount < 2; ++startCount) {
    gateway = await devnet.startGateway(2);
    assert.equal((await placeOrder(gateway, "forgotten", "RESULT")).code, -1007);
    assert.equal((await gateway.call("GET", "/fapi/v1/order", { origClientOrderId: "forgotten" })).code, -1007);
    assert.equal(await getPositionLots(gateway), initialLots + 1);
    process.kill(gateway.pid, "SIGKILL");
    await devnet.waitForHeight((await devnet.getHeight()) + 5);
  }
  gateway = await devnet.startGateway(2);
  assert.equal(
    (await gateway.call("POST", "/fapi/v1/order", { ...ORDER, newOrderRespType: "RESULT" })).status,
    "FILLED",
  );
  const needsAcknowledgement = async () =>
    (await gateway.send("GET", "/tuvalo/v1/status")).body.needs_outage_acknowledgement;
  assert.equal(await needsAcknowledgement(), true);
  await gateway.call("POST", "/tuvalo/v1/acknowledgeOutage");
  assert.equal(await needsAcknowledgement(), false);
  assert.equal((await placeOrder(gateway, "after-the-outage", "RESULT")).status, "FILLED");

  await devnet.startValidators();
  await waitUntil("the statement has revealed the order", async () => {
    return (await gateway.call("GET", "/fapi/v1/order", { origClientOrderId: "forgotten" })).status === "FILLED";
  });
  const retry = { ...ORDER, newClientOrderId: "forgotten", newOrderRespType: "RESULT" };
  assert.equal((await callUntilAnswered(gateway, "POST", "order", retry)).code, -4116);
  assert.equal(await getPositionLots(gateway), initialLots + 3);
}

describe("a killed gateway", () => {
  before(async () => {
    devnet = await GatewayDevnet.start("--snapshot-blocks", SNAPSHOT_BLOCKS);
    maker = await devnet.startGateway(0);
    const resting = {
      ...ORDER,
      side: "SELL",
      type: "LIMIT",
      quantity: "1",
      price: "100000",
      newClientOrderId: "resting",
    };
    assert.equal(
      (await maker.call("POST", "/fapi/v1/order", { ...resting, newOrderRespType: "RESULT" })).status,
      "NEW",
    );
  });
  after(() => devnet?.stop());
  it("reports true outcomes and executes no order twice, restarted at once", () => killAndResend(1, 0));
  it("reports true outcomes and executes no order twice, restarted after the expiry", () => killAndResend(2, 50));
  it("reports the maker fills that it missed", reportMissedFills);
  it("refuses the retry of an order that a power loss took from the journal", retryAfterPowerLoss);
  it("reports an order that reached no validator as expired", reportDrop);
});

describe("a killed gateway on a chain that forgets ids", () => {
  before(async () => {
    devnet = await GatewayDevnet.start("--snapshot-blocks", SNAPSHOT_BLOCKS);
    await devnet.runTerminal(0, "order place sell 1 BTCUSDC --price 100000");
  });
  after(() => devnet?.stop());
  it("sends no named order while the chain cannot show which ids a power loss took", retryAfterTheChainForgotTheId);
});
