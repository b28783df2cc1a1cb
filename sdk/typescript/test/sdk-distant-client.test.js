// A client that is far from every validator.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { openTlsTransport } from "../dist/index.js";
import { connectTrader, makeOrder, readKeys } from "./support.js";

test("C44: an order with the default expiry executes across a round trip of 800 ms", async (context) => {
  const devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => devnet.stop());
  const openTransport = async (options) => {
    const transport = await openTlsTransport(options);
    const sendFrame = (frame) => setTimeout(() => options.signal.aborted || transport.sendFrame(frame), 800);
    return { ...transport, sendFrame };
  };
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), { openTransport });
  const order = await makeOrder(trader, "buy");
  const progress = await waitUntil("an order is saved", async () => {
    const final = await trader.placeOrder(order).waitUntilFinal(120_000);
    return final.state === "saved" && final;
  });
  assert.equal(progress.refusal, undefined);
});
