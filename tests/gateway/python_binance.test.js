// Replays the requests that python-binance (commit b7dfc18) sent in a run against the gateway, in its encoding.
import assert from "node:assert/strict";
import { test } from "node:test";

import { startFrameworkDevnet, waitForMessage } from "./framework_testing.js";
import { openSocket } from "./order_testing.js";

const symbol = "BTCUSDC";
const NAME_PREFIX = "x-cvBPrNm9";

test("python-binance with its default constructor trades", async (context) => {
  const { gateway, placeCounterOrder } = await startFrameworkDevnet(context);
  // The parameters are sorted, and in the body unless the method is GET.
  const send = async (method, path, parameters = {}, isSigned = false) => {
    const signedParameters = isSigned ? { recvWindow: 10_000, timestamp: Date.now() } : {};
    const fields = new URLSearchParams(Object.entries({ ...parameters, ...signedParameters }).sort()).toString();
    const text = isSigned ? `${fields}&signature=${gateway.sign(fields)}` : fields;
    const headers = { "Content-Type": "application/x-www-form-urlencoded", "Content-Length": text.length };
    const { status, body } = await (method === "GET"
      ? gateway.send(method, `${path}?${text}`)
      : gateway.send(method, path, { headers, body: text }));
    assert.equal(status, 200, `${method} ${path}: ${JSON.stringify(body)}`);
    return body;
  };
  const call = (method, path, parameters) => send(method, `/fapi/${path}`, parameters, true);

  // Client() sends the first, and AsyncClient.create() both.
  assert.deepEqual(await send("GET", "/api/v3/ping"), {});
  assert.ok((await send("GET", "/api/v3/time")).serverTime > 0);
  assert.equal((await send("GET", "/fapi/v1/exchangeInfo")).symbols[0].symbol, symbol);
  assert.equal((await call("GET", "v3/balance"))[0].asset, "USDC");
  assert.equal((await call("POST", "v1/leverage", { symbol, leverage: 5 })).leverage, 5);
  assert.equal((await send("GET", "/fapi/v2/ticker/price", { symbol })).price, "100000.0");
  assert.equal((await send("GET", "/fapi/v1/klines", { symbol, interval: "1m", limit: 5 })).at(-1)[4], "100000.0");
  const { listenKey } = await send("POST", "/fapi/v1/listenKey");
  await send("PUT", "/fapi/v1/listenKey", { listenKey });
  const socket = await openSocket(gateway, `/private/ws?listenKey=${listenKey}`);
  context.after(() => socket.terminate());

  await placeCounterOrder({ side: "SELL", price: "100000" });
  const entry = { symbol, side: "BUY", type: "MARKET", quantity: "0.01", newClientOrderId: `${NAME_PREFIX}entry` };
  const { orderId } = await call("POST", "v1/order", entry);
  assert.equal((await call("GET", "v1/order", { symbol, orderId })).status, "FILLED");
  await waitForMessage(socket, "the fill", ({ o }) => o?.X === "FILLED");
  assert.equal((await call("GET", "v3/positionRisk", { symbol }))[0].positionAmt, "0.010");
  assert.equal((await call("GET", "v1/userTrades", { symbol }))[0].orderId, orderId);

  const stop = { symbol, side: "SELL", type: "STOP_MARKET", triggerPrice: "95000", closePosition: "true" };
  const { algoId } = await call("POST", "v1/algoOrder", {
    ...stop,
    algoType: "CONDITIONAL",
    clientAlgoId: `${NAME_PREFIX}stop`,
  });
  assert.equal((await call("DELETE", "v1/algoOrder", { symbol, algoId })).algoStatus, "CANCELED");

  const bid = { ...entry, type: "LIMIT", timeInForce: "GTC", price: "99000", newClientOrderId: `${NAME_PREFIX}bid` };
  const batchOrders = JSON.stringify([bid]).replaceAll(/[:,]/g, "$& ");
  const [placed] = await call("POST", "v1/batchOrders", { batchOrders });
  assert.equal((await call("GET", "v1/openOrders", { symbol }))[0].orderId, placed.orderId);
  assert.equal((await call("DELETE", "v1/order", { symbol, orderId: placed.orderId })).status, "CANCELED");
  assert.equal((await call("DELETE", "v1/allOpenOrders", { symbol })).code, 200);
});
