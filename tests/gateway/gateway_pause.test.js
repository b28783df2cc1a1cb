// A gateway is paused for a few seconds, and its connection delivers nothing meanwhile.
import assert from "node:assert/strict";
import { test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { waitForBlock } from "../harness/observations.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { getOrder, placeOrder } from "./order_testing.js";

test("a gateway that resumes from a pause does not show a filled order as open", async (context) => {
  const devnet = await GatewayDevnet.start();
  context.after(() => devnet.stop());
  const gateway = await devnet.startGateway(0);
  await placeOrder(gateway, "bid", { price: "99900" });
  const validator = await waitUntil(
    "the gateway has a validator",
    async () => devnet.validators[(await gateway.send("GET", "/tuvalo/v1/status")).body.validator],
  );
  for (const { pid } of [gateway, validator]) process.kill(pid, "SIGSTOP");
  try {
    const { height } = await waitUntil("the bid has filled", () =>
      devnet.runTerminal(1, "order place sell 0.01 BTCUSDC --price 99900").catch(() => undefined),
    );
    await waitForBlock(devnet.validators[(validator.index + 1) % 4], height + 40);
    process.kill(gateway.pid, "SIGCONT");
    const order = await getOrder(gateway, "bid");
    assert.equal(order.status, "FILLED");
  } finally {
    for (const { pid } of [gateway, validator]) process.kill(pid, "SIGCONT");
  }
});
