// The requests of NautilusTrader's Python adapter for Binance futures, and the fields that its msgspec structures
// require, by its source of 2022 to 2025. NautilusTrader itself does not run here.
import assert from "node:assert/strict";
import { test } from "node:test";

import { assertFields, startFrameworkDevnet, waitForMessage } from "./framework_testing.js";
import { openSocket } from "./order_testing.js";

const symbol = "BTCUSDC";
// Of its 64-bit prices. Its quantities can be twice that.
const MAX_PRICE = 9_223_372_036;
const SYMBOL_FIELDS = {
  string: "symbol pair contractType status baseAsset quoteAsset marginAsset underlyingType",
  decimal: "maintMarginPercent requiredMarginPercent triggerProtect liquidationFee marketTakeBound",
  integer: "deliveryDate onboardDate pricePrecision quantityPrecision baseAssetPrecision quotePrecision settlePlan",
  array: "underlyingSubType filters orderTypes timeInForce",
};
const BALANCE_FIELDS = {
  string: "asset",
  decimal: `walletBalance unrealizedProfit marginBalance maintMargin initialMargin positionInitialMargin
    openOrderInitialMargin crossWalletBalance crossUnPnl availableBalance maxWithdrawAmount`,
};
const ORDER_FIELDS = {
  string: "symbol clientOrderId status timeInForce type origType side positionSide workingType",
  decimal: "price origQty executedQty stopPrice avgPrice",
  integer: "orderId time updateTime goodTillDate",
};
const ORDER_EVENT_FIELDS = {
  string: "s c S o f x X N b a wt ot ps",
  decimal: "q p ap sp l z L n rp",
  integer: "i T t si ss gtd",
  boolean: "m R pP",
};

test("NautilusTrader", async (context) => {
  const { gateway, placeCounterOrder } = await startFrameworkDevnet(context);
  // Every parameter is in the query, and the content type is JSON.
  const headers = { "Content-Type": "application/json" };
  const call = (method, path, parameters) => gateway.call(method, `/fapi/${path}`, parameters, { headers });
  const readPublic = async (target) => (await gateway.send("GET", `/fapi/v1/${target}`, { headers })).body;
  const openStream = async (name) => {
    const socket = await openSocket(gateway, `/stream?streams=${name}`);
    context.after(() => socket.terminate());
    return socket;
  };

  await context.test("loads its instruments and its account", async () => {
    const info = await readPublic("exchangeInfo");
    assertFields(info, {
      string: "timezone",
      integer: "serverTime",
      array: "rateLimits exchangeFilters assets symbols",
    });
    assertFields(info.assets[0], { string: "asset autoAssetExchange", boolean: "marginAvailable" });
    for (const market of info.symbols) {
      assertFields(market, SYMBOL_FIELDS);
      const filters = Object.assign({}, ...market.filters);
      assertFields(filters, {
        decimal: "tickSize stepSize minPrice maxPrice minQty maxQty notional multiplierDecimal",
        integer: "limit",
      });
      assert.ok(Math.max(filters.maxPrice, filters.maxQty) <= MAX_PRICE);
    }
    const account = await call("GET", "v2/account");
    assertFields(account, { integer: "feeTier updateTime", boolean: "canTrade canDeposit canWithdraw" });
    assertFields(account.assets[0], BALANCE_FIELDS);
    assertFields(await call("GET", "v1/commissionRate", { symbol }), {
      string: "symbol",
      decimal: "makerCommissionRate takerCommissionRate",
    });
    assertFields(await call("POST", "v1/leverage", { symbol, leverage: 5 }), {
      string: "symbol maxNotionalValue",
      integer: "leverage",
    });
    assertFields(await call("POST", "v1/marginType", { symbol, marginType: "ISOLATED" }), {
      integer: "code",
      string: "msg",
    });
    assertFields((await call("GET", "v1/symbolConfig"))[0], {
      string: "symbol marginType maxNotionalValue",
      boolean: "isAutoAddMargin",
      integer: "leverage",
    });
    assert.equal((await call("GET", "v1/positionSide/dual")).dualSidePosition, false);
    assertFields(await readPublic("time"), { integer: "serverTime" });
  });

  await context.test("reads bars and the book", async () => {
    const socket = await openStream("btcusdc@kline_1m");
    const { data } = await waitForMessage(socket, "a bar", Boolean);
    assertFields(data, { string: "e s", integer: "E" });
    assertFields(data.k, { string: "s i", decimal: "o c h l v q V Q B", integer: "t T f L n", boolean: "x" });
    const [bar] = await readPublic(`klines?symbol=${symbol}&interval=1m&limit=10`);
    assertFields(bar, { integer: "0 6 8", decimal: "1 2 3 4 5 7 9 10 11" });
    assertFields(await readPublic(`depth?symbol=${symbol}&limit=1000`), {
      integer: "lastUpdateId",
      array: "bids asks",
    });
  });

  await context.test("trades and reconciles", async () => {
    const socket = await openStream((await gateway.send("POST", "/fapi/v1/listenKey", { headers })).body.listenKey);
    await placeCounterOrder({ side: "SELL", price: "100000" });
    const terms = {
      symbol,
      side: "BUY",
      type: "LIMIT",
      timeInForce: "GTC",
      quantity: "0.020",
      price: "100000.0",
      reduceOnly: "False",
      positionSide: "BOTH",
    };
    const order = await call("POST", "v1/order", { ...terms, newClientOrderId: "O-20270110-081500-001-000-1" });
    assertFields(order, ORDER_FIELDS);
    for (const executionType of ["NEW", "TRADE"]) {
      const event = await waitForMessage(socket, executionType, ({ data }) => data.o?.x === executionType);
      assertFields({ ...event, ...event.data }, { string: "stream e", integer: "E T" });
      assertFields(event.data.o, ORDER_EVENT_FIELDS);
    }
    const { data } = await waitForMessage(socket, "the position", (event) => event.data.a?.m === "ORDER");
    assertFields(data.a.B[0], { string: "a", decimal: "wb cw bc" });
    assertFields(data.a.P[0], { string: "s cr mt ps", decimal: "pa ep up iw" });
    assertFields((await call("GET", "v3/positionRisk"))[0], {
      string: "symbol positionSide marginType isAutoAddMargin leverage",
      decimal: "positionAmt entryPrice markPrice unRealizedProfit liquidationPrice isolatedMargin maxNotionalValue",
      integer: "updateTime",
    });
    assertFields((await call("GET", "v1/openOrders"))[0], ORDER_FIELDS);
    assertFields((await call("GET", "v1/allOrders", { symbol, limit: 1000 }))[0], ORDER_FIELDS);
    assertFields((await call("GET", "v1/userTrades", { symbol }))[0], {
      string: "symbol commissionAsset side positionSide",
      decimal: "commission price qty",
      integer: "id orderId time",
      boolean: "buyer maker",
    });
    const cancelled = await call("DELETE", "v1/order", {
      symbol,
      orderId: order.orderId,
      origClientOrderId: order.clientOrderId,
    });
    assert.equal(cancelled.status, "CANCELED");
  });
});
