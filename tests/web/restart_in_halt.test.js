// The trading page in headless Chromium, opened while validators restart during a halt.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { waitForText } from "./browser_testing.js";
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
