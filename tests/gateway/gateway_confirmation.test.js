// A new gateway whose own validator is near, while those that must confirm its account are unreachable or distant.
import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { test } from "node:test";

import { allocateClientOrderId, connectTrader, makeOrder, readKeys } from "../../sdk/typescript/test/support.js";
import { Devnet, waitUntil } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";

const HIDDEN_HOST = "127.0.0.2";
const REPLY_DELAY_MS = 250;

async function startDelayingRelay(context, port) {
  const server = net.createServer({ noDelay: true }, (inbound) => {
    const outbound = net.connect({ host: HIDDEN_HOST, port, noDelay: true });
    inbound.on("error", () => {}).on("close", () => outbound.destroy());
    outbound.on("error", () => {}).on("close", () => inbound.destroy());
    inbound.pipe(outbound).on("data", (data) => setTimeout(() => inbound.write(data), REPLY_DELAY_MS));
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  context.after(() => server.close());
}

test("K13: a gateway waits for its account's confirmation, which a busy account's updates overtake", async (context) => {
  const devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => devnet.stop());
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), { promisePath: "light" });
  const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
  const ports = [];
  for (const { index, client_address: address } of (await devnet.readNodes()).validators.slice(1)) {
    ports.push(Number(address.split(":")[1]));
    await devnet.runCommand("down", "--validator", index);
    await devnet.runCommand("start", "--validator", index, "--set", `listen.client=${HIDDEN_HOST}:${ports.at(-1)}`);
  }

  const gateway = new Gateway(JSON.parse(await devnet.runCommand("gateway", "--trader", 0)));
  const symbol = "BTCUSDC";
  const replies = await Promise.all([
    gateway.call("GET", "/fapi/v1/openOrders"),
    gateway.call("GET", "/fapi/v1/allOrders", { symbol }),
    gateway.call("GET", "/fapi/v1/userTrades", { symbol }),
    gateway.call("GET", "/fapi/v2/balance"),
    gateway.call("GET", "/fapi/v1/order", { symbol, origClientOrderId: "earlier" }),
    gateway.call("DELETE", "/fapi/v1/order", { symbol, origClientOrderId: "earlier" }),
    gateway.call("POST", "/fapi/v1/order", { symbol, side: "BUY", type: "MARKET", quantity: "0.001" }),
  ]);
  for (const reply of replies) assert.equal(reply.code, -1001, JSON.stringify(replies));

  const timer = setInterval(() => trader.placeOrder({ ...order, clientOrderId: allocateClientOrderId() }), 20);
  try {
    for (const port of ports) await startDelayingRelay(context, port);
    await waitUntil("the account is loaded", async () =>
      Array.isArray(await gateway.call("GET", "/fapi/v1/openOrders")),
    );
  } finally {
    clearInterval(timer);
  }
});
