// With the validators' default settings, a gateway that was away for many blocks gives every order its true outcome.
import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { assertFields } from "./ccxt_testing.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { callUntilAnswered, placeOrder } from "./order_testing.js";

// More than release 0.5.0 kept: 8,192 blocks, and the rest of a file.
const absenceBlocks = 13_000;

test("orders that were cancelled at the start of a long absence have their status", async (context) => {
  const devnet = await GatewayDevnet.start("--observers", 0, "--set-chain", "block_interval_ms=10");
  context.after(() => devnet.stop());
  let gateway = await devnet.startGateway(0);
  const { chainOrderId } = await placeOrder(gateway, "resting");
  await placeOrder(gateway, "stop", { side: "SELL", type: "STOP", stopPrice: "95000", price: "94000" });
  await stopProcess(gateway);

  // With such short blocks, an action can expire on a busy machine.
  for (const command of [`order modify ${chainOrderId} --size 0.02`, "order cancel-all"])
    await waitUntil(`${command} has executed`, () => devnet.runTerminal(0, command).catch(() => undefined));
  const endHeight = (await devnet.getHeight()) + absenceBlocks;
  await waitUntil(`height ${endHeight} is final`, async () => (await devnet.getHeight()) >= endHeight, 780_000);

  gateway = await devnet.startGateway(0);
  const findOrder = (origClientOrderId) =>
    waitUntil(`the query has the order ${origClientOrderId}`, async () => {
      const reply = await gateway.call("GET", "/fapi/v1/order", { origClientOrderId });
      return reply.code !== -1001 && reply;
    });
  assertFields(await findOrder("resting"), { status: "CANCELED", origQty: "0.020", executedQty: "0.000" });
  assertFields(await findOrder("stop"), { status: "CANCELED" });
  assert.deepEqual(await callUntilAnswered(gateway, "GET", "userTrades"), []);
});
