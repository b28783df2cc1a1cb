// A voted cap on open interest, from the vote to the HTTP API, the TypeScript SDK and an order's outcome.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { connectTrader, expiryBlocks, makeOrder, readKeys, submitUntilSaved } from "../sdk/typescript/test/support.js";
import { Devnet, runTuvalo, waitUntil } from "./harness/devnet.js";

test("a voted cap blocks the fills that raise open interest, and no others", async (context) => {
  const devnet = await Devnet.start(
    ...["--traders", 2, "--markets", 1, "--observers", 0, "--proof-profile", "none"],
    ...["--set-chain", "parameters.governance_delay_blocks=20"],
  );
  context.after(() => devnet.stop());
  const buyer = await connectTrader(context, devnet, await readKeys(devnet, 0));
  const seller = await connectTrader(context, devnet, await readKeys(devnet, 1));
  const placeOrder = async (trader, side) => {
    const order = await makeOrder(trader, side);
    const { events } = await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
    return events.at(-1);
  };
  await placeOrder(seller, "sell");
  assert.equal((await placeOrder(buyer, "buy")).kind, "fill");

  const marketFile = join(devnet.directory, "market.toml");
  await writeFile(marketFile, 'name = "BTCUSDC"\nmax_open_interest_micro_usd = 1000000\n');
  const { validators } = await devnet.readNodes();
  for (const { index, http_url: url } of validators.slice(0, 3)) {
    const keyDirectory = join(devnet.directory, `validator-${index}`, "keys");
    await runTuvalo("vote", "market", "--file", marketFile, "--keys", keyDirectory, "--url", url, "--timeout", 120);
  }
  await waitUntil("the SDK and the HTTP API show the cap", async () => {
    const { markets } = await (await fetch(`${validators[0].http_url}/v1/markets`)).json();
    const [{ parameters }] = (await buyer.readMarkets()).markets;
    return markets[0].max_open_interest_micro_usd === 1_000_000 && parameters.maxOpenInterest === 1_000_000n;
  });

  const { order: ask } = await placeOrder(seller, "sell");
  assert.equal((await placeOrder(buyer, "buy")).reason, "open_interest_cap");
  await submitUntilSaved(() =>
    seller.cancelOrder({ clientOrderId: ask.clientOrderId, market: ask.market }, expiryBlocks),
  );
  await placeOrder(seller, "buy");
  assert.equal((await placeOrder(buyer, "sell")).positionSize, 0n);
});
