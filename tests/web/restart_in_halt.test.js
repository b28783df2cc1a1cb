// The trading page in headless Chromium, with a gateway and validators that restart during a halt.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import { waitUntil } from "../harness/devnet.js";
import { openPage, waitForText } from "./browser_testing.js";
import { runWithNode } from "./node_testing.js";

test("W6: the page shows the last height and its age, and logs in once blocks resume", async (context) => {
  const cluster = await GatewayDevnet.start();
  context.after(() => cluster.stop());
  const gateway = await cluster.startGateway(0);
  await cluster.devnet.runCommand("down");
  for (const index of [0, 1]) await cluster.devnet.runCommand("start", "--validator", index);
  await runWithNode("gateway", gateway.config_file, async () => {
    const hasHeight = async () => /height is/.test((await gateway.send("GET", "/tuvalo/v1/status")).body.msg);
    await waitUntil("the gateway reports a height", hasHeight);
    for (let sampleCount = 0; sampleCount < 40; ++sampleCount) {
      assert.ok(await sleep(100).then(hasHeight), "the error of a dead validator hides the height");
    }
    const page = await openPage(gateway.page_url);
    await waitForText(page, "banner", /No live chain.*height is [1-9]\d*, with age \d+ ms/);
    await waitForText(page, "login-message", "connecting");
    await cluster.startValidators();
    await page.locator("#submit-order:enabled").waitFor();
    await page.locator("#banner").waitFor({ state: "hidden" });
  });
});
