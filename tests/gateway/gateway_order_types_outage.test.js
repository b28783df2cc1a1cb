// A gateway is down while its pegged, attached, trailing and expiring orders change.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { assertFields } from "./ccxt_testing.js";
import { GatewayDevnet, SNAPSHOT_BLOCKS, stopProcess } from "./gateway_devnet.js";
import { callUntilAnswered, getOrder, placeOrder } from "./order_testing.js";

const ATTACHMENTS = { attachedTakeProfitPrice: "101000", attachedStopLossPrice: "98000" };
const TRAILING_STOP = { side: "SELL", type: "TRAILING_STOP_MARKET", price: "", callbackRate: "10", reduceOnly: true };
const counterpartyIndex = 3;
let devnet;

const runTerminal = (commandLine, traderIndex = counterpartyIndex) =>
  waitUntil(`"${commandLine}" is saved`, () =>
    devnet
      .runTerminal(traderIndex, commandLine)
      .catch((error) => assert.match(error.message, /was dropped|nothing was sent|stale_oracle/)),
  );

async function setPrice(price) {
  await waitUntil(`the mark is ${price}`, async () => {
    await devnet.setPrice(0, price * 10);
    return JSON.stringify(await runTerminal("markets")).includes(`"${price}.0"`);
  });
}

const trade = (side, size, price) =>
  runTerminal(`order place ${side} ${size} BTCUSDC --price ${price} --time-in-force ioc`);

/** Returns the entry's take-profit and stop-loss, once the gateway has caught up with the chain. */
async function listAttachments(gateway, entry) {
  const orders = await callUntilAnswered(gateway, "GET", "openAlgoOrders");
  const ids = [entry.takeProfitChainOrderId, entry.stopLossChainOrderId];
  return ids.map((id) => orders.find(({ chainOrderId }) => chainOrderId === id));
}

async function restartGateway(gateway, traderIndex, missesUpdates, changeOrders) {
  await stopProcess(gateway, "SIGKILL");
  await changeOrders();
  if (missesUpdates) await devnet.pruneUpdates();
  const height = await devnet.getHeight();
  const restarted = await devnet.startGateway(traderIndex);
  await waitUntil("the gateway has caught up", async () => {
    const { body } = await restarted.send("GET", "/tuvalo/v1/status");
    return body.state === "live" && body.finalized_height > height;
  });
  return restarted;
}

before(async () => {
  devnet = await GatewayDevnet.start("--snapshot-blocks", SNAPSHOT_BLOCKS);
  process.env.XDG_STATE_HOME = devnet.devnet.scratchDirectory;
});
after(() => devnet?.stop());

for (const [traderIndex, missesUpdates] of [false, true].entries()) {
  test(`the orders are right after ${missesUpdates ? "an outage that loses their updates" : "a restart"}`, async () => {
    await setPrice(100_000);
    let gateway = await devnet.startGateway(traderIndex);
    const entry = await placeOrder(gateway, "entry", { price: "101000", oraclePegOffset: "-10", ...ATTACHMENTS });
    const goodTillDate = Date.now() + 3_600_000;
    await placeOrder(gateway, "dated", { price: "95000", timeInForce: "GTD", goodTillDate });
    await placeOrder(gateway, "trailing", TRAILING_STOP);
    const [takeProfit, stopLoss] = await listAttachments(gateway, entry);

    gateway = await restartGateway(gateway, traderIndex, missesUpdates, async () => {
      await setPrice(100_200);
      await trade("sell", 0.004, 100_000);
    });
    await setPrice(100_200);
    const { takeProfitChainOrderId } = entry;
    const terms = { price: "101000.0", oraclePegOffset: "-10.0", origQty: "0.010", takeProfitChainOrderId };
    assertFields(await getOrder(gateway, "entry"), { ...terms, executedQty: "0.004", avgPrice: "100190.00000" });
    assertFields(await getOrder(gateway, "dated"), { status: "NEW", timeInForce: "GTD", goodTillDate });
    assertFields(await getOrder(gateway, "trailing"), { status: "NEW", type: TRAILING_STOP.type, priceRate: "10.0" });
    assert.deepEqual(
      (await listAttachments(gateway, entry)).map(({ algoId, quantity }) => [algoId, quantity]),
      [takeProfit, stopLoss].map(({ algoId }) => [algoId, "0.004"]),
    );

    let unseenEntry;
    // The take-profit grows to 0.007, fills its earlier size, and is cancelled.
    gateway = await restartGateway(gateway, traderIndex, missesUpdates, async () => {
      unseenEntry = await runTerminal(
        "order place buy 0.01 BTCUSDC --price 95000 --attach-stop-loss 90000",
        traderIndex,
      );
      await runTerminal(`order cancel ${unseenEntry.id}`, traderIndex);
      await trade("sell", 0.003, 100_000);
      await runTerminal("order place buy 0.004 BTCUSDC --price 100900");
      await runTerminal(`order cancel ${entry.chainOrderId}`, traderIndex);
      await setPrice(101_000);
      await runTerminal(`order cancel ${takeProfitChainOrderId}`, traderIndex);
    });
    const getFinalOrder = (origClientOrderId) =>
      waitUntil(`the fills of ${origClientOrderId} are known`, async () => {
        const reply = await gateway.call("GET", "/fapi/v1/order", { origClientOrderId });
        return reply.status ? reply : reply.data;
      });
    const getExpected = (status, origQty) =>
      missesUpdates ? { status: "UNKNOWN", origQty: null } : { status, origQty };
    assertFields(await getFinalOrder("entry"), { ...getExpected("CANCELED", "0.010"), executedQty: "0.007" });
    const [fired, linked] = await Promise.all([takeProfit, stopLoss].map((each) => getFinalOrder(each.clientAlgoId)));
    assertFields(fired, { ...getExpected("CANCELED", "0.007"), executedQty: "0.004" });
    assertFields(linked, { ...getExpected("EXPIRED", "0.007"), executedQty: "0.000" });
    assertFields(await getOrder(gateway, "trailing"), { status: "NEW" });
    const unseen = await gateway.call("GET", "/fapi/v1/order", { orderId: unseenEntry.stop_loss_id });
    assert.equal(unseen.status ?? unseen.code, missesUpdates ? -1007 : "CANCELED");
    await runTerminal("order cancel-all", traderIndex);
  });
}
