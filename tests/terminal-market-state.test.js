// `tuvalo positions` in a market whose state differs from that of the genesis.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { connectTrader, expiryBlocks, makeOrder, readKeys, submitUntilSaved } from "../sdk/typescript/test/support.js";
import { Devnet, runTuvalo, waitUntil } from "./harness/devnet.js";

test("C48: positions shows that a market is paused", async (context) => {
  const devnet = await Devnet.start("--traders", 2, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => devnet.stop());
  for (const [index, side] of ["buy", "sell"].entries()) {
    const trader = await connectTrader(context, devnet, await readKeys(devnet, index));
    const order = await makeOrder(trader, side);
    await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
  }
  const { validators } = await devnet.readNodes();
  for (const { index, http_url: url } of validators.slice(0, 3)) {
    const keyDirectory = join(devnet.directory, `validator-${index}`, "keys");
    await runTuvalo("vote", "pause", "BTCUSDC", "--keys", keyDirectory, "--url", url, "--timeout", 120);
  }
  const readReport = async (command) =>
    JSON.parse(await runTuvalo(command, "--json", "--devnet", devnet.directory, "--trader", 0, "--timeout", 120));
  await waitUntil("the market is paused", async () => (await readReport("markets")).markets[0].state === "paused");
  assert.equal((await readReport("positions")).positions[0].market_state, "paused");
});
