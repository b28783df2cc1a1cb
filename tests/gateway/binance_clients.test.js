// The npm package `binance` and Binance's own connector trade and stream through a gateway, with only their URLs changed.
import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, describe, it } from "node:test";

import { DerivativesTradingUsdsFutures } from "@binance/derivatives-trading-usds-futures";
import { USDMClient, WebsocketAPIClient, WebsocketClient } from "binance";

import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";

const MARKET_ORDER = { symbol: "BTCUSDC", side: "BUY", type: "MARKET", quantity: 0.01 };
const LIMIT_ORDER = { ...MARKET_ORDER, type: "LIMIT", timeInForce: "GTC", price: 99_000.1 };
const silentLogger = { trace() {}, info() {}, error() {} };
let devnet, gateway, socketUrl;

async function useBinancePackage(context) {
  // Its timer that renews the listen key outlives closeAll().
  context.mock.timers.enable({ apis: ["setInterval"] });
  const credentials = { api_key: gateway.api_key, api_secret: gateway.api_secret };
  const restOptions = { ...credentials, baseUrl: gateway.url };
  const requestOptions = { proxy: false };
  const socketOptions = { ...credentials, wsUrl: socketUrl, restOptions, requestOptions, beautify: true };
  const streams = new WebsocketClient(socketOptions, silentLogger);
  const api = new WebsocketAPIClient({ ...socketOptions, attachEventListeners: false }, silentLogger);
  context.after(() => [streams, api.getWSClient()].forEach((client) => client.closeAll(true)));
  const events = [];
  streams.on("formattedMessage", (event) => events.push(event));
  await Promise.all([once(streams, "open"), streams.subscribeUsdFuturesUserDataStream()]);
  await streams.subscribeMarkPrice("BTCUSDC", "usdm", 1000);

  const { orderId } = await new USDMClient(restOptions, requestOptions).submitNewOrder({ ...MARKET_ORDER });
  const { order } = await waitUntil("the fill arrives", () =>
    events.find((event) => event.order?.executionType === "TRADE"),
  );
  assert.deepEqual([order.orderId, order.lastFilledPrice], [orderId, 100_000]);
  const update = await waitUntil("a mark price arrives", () =>
    events.find((event) => event.eventType === "markPriceUpdate"),
  );
  assert.equal(update.markPrice, 100_000);

  const { result: placed } = await api.submitNewFuturesOrder("usdm", { ...LIMIT_ORDER, timestamp: Date.now() });
  const { result: cancelled } = await api.cancelFuturesOrder("usdm", {
    symbol: "BTCUSDC",
    orderId: placed.orderId,
    timestamp: Date.now(),
  });
  assert.deepEqual([placed.status, cancelled.status], ["NEW", "CANCELED"]);
}

async function useOfficialConnector(context) {
  const credentials = { apiKey: gateway.api_key, apiSecret: gateway.api_secret };
  const client = new DerivativesTradingUsdsFutures({
    configurationRestAPI: { ...credentials, basePath: gateway.url, timeout: 60_000, proxy: false },
    configurationWebsocketAPI: { ...credentials, wsURL: `${socketUrl}/ws-fapi/v1`, timeout: 60_000 },
    configurationWebsocketStreams: { wsURL: socketUrl },
  });
  const [streams, api] = [await client.websocketStreams.connect(), await client.websocketAPI.connect()];
  context.after(() => Promise.all([streams.disconnect(), api.disconnect()]));
  const { listenKey } = await (await client.restAPI.startUserDataStream()).data();
  const events = [];
  for (const stream of [
    streams.userData(listenKey),
    streams.markPriceStream({ symbol: "btcusdc", updateSpeed: "1s" }),
  ]) {
    stream.on("message", (event) => events.push(event));
  }
  await waitUntil("two mark prices arrive", () => events.length >= 2);
  assert.equal(events[0].p, "100000.0");
  const { orderId } = await (await client.restAPI.newOrder(MARKET_ORDER)).data();
  const fill = await waitUntil("the fill arrives", () => events.find((event) => event.o?.x === "TRADE"));
  assert.equal(String(fill.o.i), String(orderId));

  const target = { symbol: "BTCUSDC", origClientOrderId: "a:b/c" };
  await api.newOrder({ ...LIMIT_ORDER, newClientOrderId: "a:b/c" });
  await api.modifyOrder({ ...target, side: "BUY", quantity: 0.02, price: 98_000 });
  const { data: cancelled } = await api.cancelOrder(target);
  assert.deepEqual([cancelled.status, cancelled.origQty], ["CANCELED", "0.020"]);
  assert.equal((await api.positionInformationV2({ symbol: "BTCUSDC" })).data[0].entryPrice, "100000.00000");
}

describe("Binance's JavaScript clients", () => {
  before(async () => {
    devnet = await GatewayDevnet.start();
    gateway = await devnet.startGateway(0);
    socketUrl = gateway.url.replace("http", "ws");
    const offer = { ...LIMIT_ORDER, side: "SELL", quantity: 1, price: 100_000, newOrderRespType: "RESULT" };
    await (await devnet.startGateway(1)).call("POST", "/fapi/v1/order", offer);
  });
  after(() => devnet?.stop());
  it("npm binance streams fills and mark prices, and uses the WebSocket API", useBinancePackage);
  it("the official connector streams fills and mark prices, and uses the WebSocket API", useOfficialConnector);
});
