// The trading page in headless Chromium, opened while validators restart during a halt.
import assert from "node:assert/strict";
import { test } from "node:test";

import { waitForText } from "./browser_testing.js";
import { PageDevnet } from "./trading_page_testing.js";

test("W6: the page shows the last height and its age, and trades once blocks resume", async (context) => {
  const cluster = await PageDevnet.start();
  context.after(() => cluster.stop());
  await cluster.stopValidators();
  for (const index of [0, 1]) await cluster.devnet.runCommand("start", "--validator", index);
  const page = await cluster.openTrader(0);
  await waitForText(page, "banner", /No new blocks.*since block [1-9][\d,]*, \d+ s ago/);
  assert.doesNotMatch(await page.textContent("#activity"), /No open orders/);
  await cluster.startValidators();
  await page.locator("#submit-order:enabled").waitFor();
  await page.locator("#banner").waitFor({ state: "hidden" });
});
