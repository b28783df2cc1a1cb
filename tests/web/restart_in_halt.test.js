// The trading page in headless Chromium, and a gateway, started while validators restart during a halt.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import { waitUntil } from "../harness/devnet.js";
import { waitForText } from "./browser_testing.js";
import { runWithNode } from "./node_testing.js";
import { PageDevnet } from "./trading_page_testing.js";

test("W6: the page shows the last height and its age, and trades once blocks resume", async (context) => {
  const cluster = await PageDevnet.start();
  context.after(() => cluster.stop());
  await cluster.stopValidators();
  for (const index of [0, 1]) await cluster.devnet.runCommand("start", "--validator", index);
  const page = await cluster.openTrader(0);
  const heightPattern = /Connecting.*height is [1-9]\d*, with age \d+ ms/;
  await waitForText(page, "banner", heightPattern);
  for (let sampleCount = 0; sampleCount < 40; ++sampleCount)
    assert.match(await sleep(100).then(() => page.textContent("#banner")), heightPattern);
  await cluster.startValidators();
  await page.locator("#submit-order:enabled").waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
});

test("W6: a gateway that starts in a halt reports the last height, and is live once blocks resume", async (context) => {
  const cluster = await GatewayDevnet.start();
  context.after(() => cluster.stop());
  const gateway = await cluster.startGateway(0);
  await cluster.devnet.runCommand("down");
  for (const index of [0, 1]) await cluster.devnet.runCommand("start", "--validator", index);
  await runWithNode("gateway", gateway.config_file, async () => {
    const readStatus = async () => (await gateway.send("GET", "/tuvalo/v1/status")).body;
    const hasHeight = async () => /height is [1-9]\d*, with age \d+ ms/.test((await readStatus()).msg);
    await waitUntil("the gateway reports a height", hasHeight);
    for (let sampleCount = 0; sampleCount < 40; ++sampleCount)
      assert.ok(await sleep(100).then(hasHeight), "the error of a dead validator hides the height");
    await cluster.startValidators();
    await waitUntil("the gateway is live", async () => (await readStatus()).state === "live");
  });
});
