// What bot frameworks need of Binance's API and the gateway lacks. Each check is expected to fail.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { GatewayDevnet } from "./gateway_devnet.js";

let devnet, gateway;

before(async () => {
  devnet = await GatewayDevnet.start();
  gateway = await devnet.startGateway(0);
});
after(() => devnet?.stop());

test("known issue G45: exchangeInfo has the symbol fields that NautilusTrader requires", async () => {
  const [symbol] = (await gateway.send("GET", "/fapi/v1/exchangeInfo")).body.symbols;
  const requiredFields = ["onboardDate", "underlyingSubType", "triggerProtect", "liquidationFee"];
  const missingFields = requiredFields.filter((field) => !(field in symbol));
  assert.throws(() => assert.deepEqual(missingFields, []), { actual: requiredFields });
});

test("known issue G46: the gateway answers the ping of python-binance's constructor", async () => {
  const { status } = await gateway.send("GET", "/api/v3/ping");
  assert.throws(() => assert.equal(status, 200), { actual: 404 });
});
