// What a gateway says while a market has no fresh mark, or while it cannot read the markets.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { placeOrder } from "./order_testing.js";

let devnet, gateway;
const listSymbols = async () => (await gateway.send("GET", "/fapi/v1/exchangeInfo")).body.symbols;

before(async () => {
  devnet = await GatewayDevnet.start();
  gateway = await devnet.startGateway(0);
});
after(() => devnet?.stop());

test("availableBalance excludes the collateral that a paused position holds", async () => {
  const getAvailableBalance = () =>
    waitUntil("the account is read", async () => (await gateway.call("GET", "/fapi/v2/account")).availableBalance);
  await placeOrder(gateway, "bid", { price: "100000", quantity: "0.150" });
  await devnet.runTerminal(1, "order place sell 0.15 BTCUSDC --price market");
  assert.ok(Number(await getAvailableBalance()) > 9000);
  await devnet.voteWithQuorum("pause", "BTCUSDC");
  await waitUntil("the market is paused", async () => (await listSymbols())[0].marketState === "paused");
  assert.equal(await getAvailableBalance(), "0.000000");
});

test("a gateway that reaches one validator does not serve an old mark as current", async () => {
  const getMark = async () => (await gateway.send("GET", "/fapi/v1/premiumIndex?symbol=ETHUSDC")).body;
  const { markPrice } = await waitUntil("the gateway has a mark", async () => {
    const reply = await getMark();
    return reply.markPrice && reply;
  });
  for (const { index, client_address: address } of devnet.validators.slice(1)) {
    await devnet.devnet.runCommand("down", "--validator", index);
    await devnet.devnet.runCommand(
      "start",
      "--validator",
      index,
      "--set",
      `listen.client=127.0.0.2:${address.split(":")[1]}`,
    );
  }
  await waitUntil("the price is set", () =>
    devnet.setPrice(1, Math.round(markPrice * 9.7)).then(
      () => true,
      () => false,
    ),
  );
  const reply = await waitUntil("the old mark is not served", async () => {
    const body = await getMark();
    return body.markPrice !== markPrice && body;
  });
  if (reply.markPrice) return assert.equal(Math.round(reply.markPrice * 10), Math.round(markPrice * 9.7));
  assert.equal(reply.code, -1001);
  await waitUntil("the mark counts as stale", async () => (await listSymbols())[1].isMarkStale);
});
