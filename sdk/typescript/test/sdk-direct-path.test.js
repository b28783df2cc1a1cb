// The choice of leaders, and the direct path on a devnet whose validators pause and die.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setImmediate } from "node:timers/promises";

import { decode, openTlsTransport, Trader } from "@tuvalo/sdk";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { PromiseRouter } from "../dist/promise-router.js";
import { TraderMessage } from "../dist/schema/messages.js";
import {
  allocateClientOrderId,
  connectTrader,
  expiryBlocks,
  getAcceptedIds,
  interceptMessages,
  isSubmitFrame,
  makeOrder,
  readKeys,
  runWithSignal,
  timeoutMs,
} from "./support.js";

let devnet;
let keys;

before(async () => {
  devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0);
  keys = await readKeys(devnet, 0);
});
after(() => devnet.stop());

/** Leader i stops promising at 50 x (i + 1) ms. */
function createRouter(isReachable = () => true) {
  const router = new PromiseRouter(isReachable);
  const slots = [0, 1, 2, 3].map((leader) => ({ leader, remainingUs: 50_000 * (leader + 1) }));
  router.setSchedule({ slots, packetIntervalUs: 2 ** 31 }, 0);
  return router;
}

async function connectDirectTrader(context, options = {}) {
  const trader = await connectTrader(context, devnet, keys, { promisePath: "direct", ...options });
  await waitUntil("the path is direct", () => trader.getStatus().promisePath === "direct");
  return trader;
}

/** Places orders one by one until `count` are pre-confirmed, and checks that each of those executes exactly once. */
async function checkPreconfirmedOrders(trader, order, count) {
  const handles = new Map();
  while (handles.size < count) {
    const clientOrderId = allocateClientOrderId();
    const handle = trader.placeOrder({ ...order, clientOrderId }, expiryBlocks);
    if ((await handle.waitForPreconfirmation(timeoutMs)).state === "preconfirmed") handles.set(clientOrderId, handle);
    else await handle.waitUntilFinal(timeoutMs);
  }
  const executedIds = [];
  for (const [id, handle] of handles) {
    const { state, refusal } = await handle.waitUntilFinal(timeoutMs);
    assert.equal(state, "saved");
    if (refusal === undefined) executedIds.push(id);
  }
  // A handle resolves one microtask before the listeners get its update.
  await setImmediate();
  assert.deepEqual(
    getAcceptedIds(trader).filter((id) => handles.has(id)),
    executedIds,
  );
}

test("an order goes to the next two leaders, and to a third when it is overdue", () => {
  const router = createRouter();
  const [first, second] = [{ id: 1 }, { id: 2 }];
  assert.deepEqual([...router.planRequests([first], [], 0).keys()], [0, 1]);
  assert.equal(router.nextPacketTimeMs, 5);
  assert.deepEqual([...router.planRequests([second], [first], 6).values()], [[second], [second], [first, second]]);
  assert.equal(router.planRequests([], [first, second], 10).size, 0);
});

test("a fourth leader is asked only if no promise follows the hedge", () => {
  const listLeadersAfterHedge = (hasPromise) => {
    const router = createRouter();
    const order = {};
    router.planRequests([order], [], 0);
    router.planRequests([], [order], 5);
    if (hasPromise) router.onPromised(0);
    return [10, 12].map((nowMs) => [...router.planRequests([], [order], nowMs).keys()]);
  };
  assert.deepEqual(listLeadersAfterHedge(false), [[3], []]);
  assert.deepEqual(listLeadersAfterHedge(true), [[], []]);
});

test("leaders that have ended, declined or lost their connection are skipped", () => {
  assert.deepEqual([...createRouter().planRequests([{}], [], 60).keys()], [1, 2]);
  assert.deepEqual(
    [
      ...createRouter((leader) => leader !== 1)
        .planRequests([{}], [], 0)
        .keys(),
    ],
    [0, 2],
  );
  assert.ok(!createRouter((leader) => leader > 1).hasReachableLeaders());

  const router = createRouter();
  const order = {};
  router.planRequests([order], [], 0);
  router.onDeclined(0, 4);
  assert.deepEqual([...router.planRequests([], [order], 5).keys()], [2, 3]);
  assert.deepEqual([...router.planRequests([], [order], 10).keys()], [0]);
});

test("a trader whose leaders decline subscribes to the schedule of one of them", async (context) => {
  let isDeclining = true;
  const scheduleAddresses = new Set();
  const openTransport = interceptMessages((message, address) => {
    if (message.kind === "leaderSchedule") scheduleAddresses.add(address);
    const isDeclined = isDeclining && message.kind === "preconfirmation";
    return isDeclined ? { kind: "promiseDeclined", reason: "not_leading" } : message;
  });
  const sentSubscriptions = [];
  const openRecordingTransport = async (options) => {
    const transport = await openTransport(options);
    const sendFrame = (frame) => {
      const message = decode(TraderMessage, frame);
      if (message.kind === "subscribe" && !message.hasUpdates && message.hasLeaderSchedule)
        sentSubscriptions.push(options.address);
      transport.sendFrame(frame);
    };
    return { ...transport, sendFrame };
  };
  const trader = await connectDirectTrader(context, { openTransport: openRecordingTransport });
  const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
  await waitUntil("a leader sends its schedule", async () => {
    await trader
      .placeOrder({ ...order, clientOrderId: allocateClientOrderId() }, expiryBlocks)
      .waitUntilFinal(timeoutMs);
    return sentSubscriptions.some((address) => scheduleAddresses.has(address));
  });
  isDeclining = false;
  await checkPreconfirmedOrders(trader, order, 5);
});

test("an unknown promisePath is refused", () => {
  const options = { chainId: "00".repeat(32), seeds: ["127.0.0.1:1"], signer: keys, promisePath: "fast" };
  assert.throws(() => new Trader(options), /promisePath must be one of automatic, direct, light, not fast/);
});

for (const promisePath of ["light", "automatic"]) {
  test(`a busy trader with the ${promisePath} path asks leaders only if it is automatic`, async (context) => {
    const sentKinds = new Set();
    const recordFrame = (frame) => sentKinds.add(decode(TraderMessage, frame).kind);
    const openTransport = interceptMessages((message) => message, recordFrame);
    const trader = await connectTrader(context, devnet, keys, { promisePath, openTransport });
    assert.equal(trader.getStatus().promisePath, "light");
    const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
    const placeOrder = () => trader.placeOrder({ ...order, clientOrderId: allocateClientOrderId() }, expiryBlocks);
    let burstCount = 0;
    await waitUntil("the bursts have ended", async () => {
      await Promise.all(Array.from({ length: 30 }, () => placeOrder().waitUntilFinal(timeoutMs)));
      return promisePath === "light" ? ++burstCount === 3 : sentKinds.has("promiseRequest");
    });
    assert.equal(sentKinds.has("subscribe"), promisePath === "automatic");
    assert.equal(sentKinds.has("promiseRequest"), promisePath === "automatic");
  });
}

test("leaders carry the orders that never reach the ingress", async (context) => {
  const openTransport = interceptMessages(
    (message) => message,
    (frame) => !isSubmitFrame(frame),
  );
  const trader = await connectDirectTrader(context, { openTransport });
  await checkPreconfirmedOrders(trader, await makeOrder(trader, "buy", { timeInForce: "ioc" }), 10);
});

test("a trader goes through its ingress when leaders have no credit for it", async (context) => {
  let hasAskedIngress = false;
  const openTransport = interceptMessages(
    (message) => (message.kind === "preconfirmation" ? { kind: "promiseDeclined", reason: "no_credit" } : message),
    (frame) => {
      hasAskedIngress ||= decode(TraderMessage, frame).needsPromises === true;
      return true;
    },
  );
  const trader = await connectDirectTrader(context, { openTransport });
  await waitUntil("the ingress is asked for promises", () => {
    trader.cancelOrder({ clientOrderId: allocateClientOrderId(), market: 0 });
    return hasAskedIngress;
  });
});

test("orders are pre-confirmed while the ingress is dead and no other is connected", async (context) => {
  let isConnectRefused = false;
  const openTransport = (options) =>
    isConnectRefused ? Promise.reject(new Error("refused by the test")) : openTlsTransport(options);
  const trader = await connectDirectTrader(context, { openTransport });
  const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
  await checkPreconfirmedOrders(trader, order, 5);
  const { validator } = await waitUntil(
    "the trader is connected",
    () => trader.getStatus().validator !== undefined && trader.getStatus(),
  );
  isConnectRefused = true;
  await runWithSignal(devnet, validator, "SIGKILL", async () => {
    await waitUntil("the connection is lost", () => trader.getStatus().validator === undefined);
    const handle = trader.placeOrder(order, expiryBlocks);
    assert.equal((await handle.waitForPreconfirmation(timeoutMs)).state, "preconfirmed");
    isConnectRefused = false;
    assert.equal((await handle.waitUntilFinal(timeoutMs)).state, "saved");
    await checkPreconfirmedOrders(trader, order, 30);
  });
});

test("orders are pre-confirmed while a leader is paused", async (context) => {
  const trader = await connectDirectTrader(context, { preferredValidator: 0 });
  const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
  await runWithSignal(devnet, 2, "SIGSTOP", () => checkPreconfirmedOrders(trader, order, 100));
});

test("C64: a trader that reaches one validator ends its subscription to the schedule until it reaches more", async (context) => {
  const { client_address: reachableAddress } = (await devnet.readNodes()).validators[0];
  let isConnectRefused = true;
  let hasLeaderSchedule;
  const recordSubscription = (frame) => {
    hasLeaderSchedule = decode(TraderMessage, frame).hasLeaderSchedule ?? hasLeaderSchedule;
    return true;
  };
  const openRecordedTransport = interceptMessages((message) => message, recordSubscription);
  const openTransport = (options) =>
    isConnectRefused && options.address !== reachableAddress
      ? Promise.reject(new Error("refused by the test"))
      : openRecordedTransport(options);
  const trader = await connectTrader(context, devnet, keys, { promisePath: "direct", openTransport });
  await waitUntil("the subscription has ended", () => hasLeaderSchedule === false);
  await checkPreconfirmedOrders(trader, await makeOrder(trader, "buy", { timeInForce: "ioc" }), 5);
  isConnectRefused = false;
  await waitUntil("the path is direct", () => hasLeaderSchedule && trader.getStatus().promisePath === "direct");
});
