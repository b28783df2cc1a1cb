// The barrier answers only once every earlier request has had its effect or never will.
import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { getOrder, placeOrder } from "./order_testing.js";

test("a cancel that waits in a halt holds the barrier, and the order's state is final after it", async (context) => {
  const devnet = await GatewayDevnet.start();
  context.after(() => devnet.stop());
  const gateway = await devnet.startGateway(0);
  await placeOrder(gateway, "resting");
  const callBarrier = () => gateway.call("GET", "/tuvalo/v1/barrier");
  devnet.signalValidators("SIGSTOP", 2);
  try {
    await gateway.waitForState("stalled");
    assert.equal((await gateway.call("DELETE", "/fapi/v1/order", { origClientOrderId: "resting" })).code, -1007);
    assert.ok([-1001, -1007].includes((await callBarrier()).code));
  } finally {
    devnet.signalValidators("SIGCONT", 2);
  }
  const startTimeMs = Date.now();
  const time = await waitUntil("the barrier has passed", async () => (await callBarrier()).time);
  assert.ok(time >= startTimeMs);
  const { status } = await getOrder(gateway, "resting");
  await devnet.waitForHeight((await devnet.getHeight()) + 50);
  assert.equal((await getOrder(gateway, "resting")).status, status);
});
