// A journal that is restored, deleted, truncated or damaged never makes an id or a name mean something else.
import assert from "node:assert/strict";
import { cp, readdir, readFile, rename, rm, stat, truncate, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, openSocket, placeOrder } from "./order_testing.js";

let devnet;
before(async () => (devnet = await GatewayDevnet.start()));
after(() => devnet?.stop());

const getJournalDirectory = (gateway) => join(dirname(gateway.config_file), "data/journal");

/** Waits for the compaction at the start, after which the journal has one checkpoint and one file of records. */
async function findJournalFile(gateway, suffix) {
  const directory = getJournalDirectory(gateway);
  const names = await waitUntil("the journal is compacted", async () => {
    const numbered = (await readdir(directory)).filter((name) => /^\d/.test(name)).sort();
    return numbered.length === 2 && numbered[0].endsWith(".checkpoint") && numbered;
  });
  return join(
    directory,
    names.find((name) => name.endsWith(suffix)),
  );
}

async function runInHalt(action) {
  await devnet.waitForHeight((await devnet.getHeight()) + 5);
  devnet.signalValidators("SIGSTOP", 2);
  try {
    for (const { http_url: url } of devnet.validators.slice(2)) {
      await waitUntil("the halt shows", async () => (await (await fetch(`${url}/v1/status`)).json()).age_ms > 1000);
    }
    await action();
  } finally {
    devnet.signalValidators("SIGCONT", 2);
  }
}

test("a restored backup gives no earlier orderId to another order", async () => {
  let gateway = await devnet.startGateway(0);
  const journal = getJournalDirectory(gateway);
  await stopProcess(gateway);
  await cp(journal, `${journal}.backup`, { recursive: true });
  gateway = await devnet.startGateway(0);
  await callUntilAnswered(gateway, "POST", "order", { ...BID, quantity: "100", newOrderRespType: "RESULT" });
  const orders = [await placeOrder(gateway, "a"), await placeOrder(gateway, "b")];
  await stopProcess(gateway);
  await rm(journal, { recursive: true });
  await rename(`${journal}.backup`, journal);

  gateway = await devnet.startGateway(0);
  assert.ok((await placeOrder(gateway, "c")).orderId > orders[1].orderId);
  for (const { orderId } of orders) {
    assert.equal((await gateway.call("DELETE", "/fapi/v1/order", { orderId })).code, -1007);
  }
  assert.equal((await callUntilAnswered(gateway, "GET", "openOrders")).length, 3);
});

test("trade and income ids rise across the deletion of the journal", async () => {
  await devnet.runTerminal(3, "order place sell 0.1 BTCUSDC --price 100000");
  let gateway = await devnet.startGateway(1);
  const fillOrder = async (name) => {
    const { orderId } = await placeOrder(gateway, name, { price: "100000" });
    const [trade] = await callUntilAnswered(gateway, "GET", "userTrades", { orderId });
    return [orderId, trade.id, (await callUntilAnswered(gateway, "GET", "income")).at(-1).tranId];
  };
  const oldIds = await fillOrder("before");
  await stopProcess(gateway);
  await rm(getJournalDirectory(gateway), { recursive: true });
  gateway = await devnet.startGateway(1);
  const newIds = await fillOrder("after");
  assert.ok(
    newIds.every((id, index) => id > oldIds[index] && Number.isSafeInteger(id)),
    `${oldIds}, then ${newIds}`,
  );
  assert.equal((await gateway.call("GET", "/fapi/v1/order", { orderId: oldIds[0] })).code, -1007);
});

test("every trade has its order, although orders fill while a new journal reads the account", async () => {
  const terms = { symbol: "ETHUSDC", type: "LIMIT", quantity: "0.003", price: "4000" };
  const taker = await devnet.startGateway(0);
  let gateway = await devnet.startGateway(1);
  const batchOrders = JSON.stringify(Array(200).fill({ ...terms, side: "SELL" }));
  await gateway.call("POST", "/fapi/v1/batchOrders", { batchOrders, newOrderRespType: "RESULT" });
  for (let startCount = 0; startCount < 10; ++startCount) {
    await stopProcess(gateway);
    await rm(getJournalDirectory(gateway), { recursive: true });
    let isStarting = true;
    const start = devnet.startGateway(1).finally(() => (isStarting = false));
    while (isStarting) {
      await Promise.all([
        taker.call("POST", "/fapi/v1/order", { ...terms, side: "BUY", timeInForce: "IOC" }),
        sleep(20),
      ]);
    }
    gateway = await start;
    const trades = await callUntilAnswered(gateway, "GET", "userTrades");
    // The recovered orders may have had attached ones.
    await gateway.call("POST", "/tuvalo/v1/acknowledgeOutage");
    const orderIds = new Set((await callUntilAnswered(gateway, "GET", "allOrders")).map(({ orderId }) => orderId));
    assert.deepEqual(
      trades.filter(({ orderId }) => !orderIds.has(orderId)),
      [],
    );
  }
});

test("a generated client order id finds its order after the record is lost", async () => {
  let gateway = await devnet.startGateway(2);
  const path = await findJournalFile(gateway, ".records");
  const { size } = await stat(path);
  const { clientOrderId: name } = await waitUntil("an unnamed order is open", async () => {
    const reply = await gateway.call("POST", "/fapi/v1/order", { ...BID, newOrderRespType: "RESULT" });
    return reply.status === "NEW" && reply;
  });
  await stopProcess(gateway, "SIGKILL");
  await truncate(path, size);
  gateway = await devnet.startGateway(2);
  assert.equal((await getOrder(gateway, name)).status, "NEW");
  assert.equal((await callUntilAnswered(gateway, "POST", "order", { ...BID, newClientOrderId: name })).code, -4116);
});

test("a gateway that has seen no new block since its start neither confirms nor denies an order", async () => {
  let gateway = await devnet.startGateway(2);
  await placeOrder(gateway, "resting");
  await stopProcess(gateway, "SIGKILL");
  await runInHalt(async () => {
    gateway = await devnet.startGateway(2);
    const replies = await Promise.all([
      gateway.call("GET", "/fapi/v1/order", { origClientOrderId: "resting" }),
      gateway.call("GET", "/fapi/v1/order", { origClientOrderId: "possibly-in-flight" }),
      gateway.call("DELETE", "/fapi/v1/order", { origClientOrderId: "possibly-in-flight" }),
      gateway.call("POST", "/fapi/v1/order", { ...BID, reduceOnly: true, newClientOrderId: "possibly-forgotten" }),
      gateway.call("GET", "/fapi/v1/openOrders"),
      gateway.call("GET", "/fapi/v2/positionRisk"),
    ]);
    assert.deepEqual(
      replies.map(({ code }) => code),
      Array(replies.length).fill(-1001),
    );
  });
  assert.equal((await getOrder(gateway, "resting")).status, "NEW");
  assert.equal((await getOrder(gateway, "possibly-in-flight")).code, -2013);
});

test("an order does not execute after the change of leverage before it timed out in the queue", async () => {
  await stopProcess(await devnet.startGateway(2), "SIGKILL");
  await runInHalt(async () => {
    const gateway = await devnet.startGateway(2);
    // An attempt fails if the change is sent, or if the order may have reached the queue after the change left it.
    const reply = await waitUntil("a change of leverage times out in the queue, before an order", async () => {
      // After a kill, such an order holds the queue until the gateway has seen a new block.
      const blocker = gateway.call("POST", "/fapi/v1/order", { ...BID, reduceOnly: true });
      const change = gateway.call("POST", "/fapi/v1/leverage", { symbol: "BTCUSDC", leverage: 2 });
      await sleep(2500);
      const order = gateway.call("POST", "/fapi/v1/order", BID);
      const status = sleep(200).then(() => gateway.send("GET", "/tuvalo/v1/status"));
      const firstReply = await Promise.race([change, status]);
      await Promise.all([blocker, order]);
      return (await change).code === -1001 && firstReply === (await status) && order;
    });
    assert.match(reply.msg, /The change of leverage or margin type before the order failed/);
  });
});

test("after a kill, a cancel does not end an order that was sent after it", async () => {
  await stopProcess(await devnet.startGateway(2), "SIGKILL");
  const gateway = await devnet.startGateway(2);
  const socket = await openSocket(gateway, "/ws-fapi/v1");
  const requests = {
    "order.cancel": { origClientOrderId: "later" },
    "order.place": { ...BID, newClientOrderId: "later" },
  };
  for (const [method, parameters] of Object.entries(requests)) {
    const fields = { ...parameters, apiKey: gateway.api_key, timestamp: Date.now(), recvWindow: 60_000 };
    const query = new URLSearchParams(fields);
    query.sort();
    socket.send(JSON.stringify({ id: method, method, params: { ...fields, signature: gateway.sign(String(query)) } }));
  }
  const cancel = await waitUntil("the cancel is answered", () =>
    socket.messages.find(({ id }) => id === "order.cancel"),
  );
  socket.close();
  assert.ok([-2011, -1001].includes(cancel.error?.code), JSON.stringify(cancel));
});

test("an acknowledged order is synced, and a journal that lost it or its checkpoint is refused", async () => {
  const gateway = await devnet.startGateway(3);
  const [path, checkpoint] = await Promise.all(
    [".records", ".checkpoint"].map((suffix) => findJournalFile(gateway, suffix)),
  );
  const { size } = await stat(path);
  const { orderId } = await callUntilAnswered(gateway, "POST", "order", { ...BID, newOrderRespType: "ACK" });
  await stopProcess(gateway, "SIGKILL");

  const contents = await readFile(path);
  await writeFile(path, contents.with(size + 60, contents[size + 60] ^ 1));
  await assert.rejects(devnet.startGateway(3), /damaged at byte \d+, among its synced records/);
  await writeFile(path, contents);
  await rename(checkpoint, `${checkpoint}.moved`);
  await assert.rejects(devnet.startGateway(3), /is missing, and no checkpoint covers it/);
  await rename(`${checkpoint}.moved`, checkpoint);
  assert.equal((await callUntilAnswered(await devnet.startGateway(3), "GET", "order", { orderId })).orderId, orderId);
});
