// The requests of Hummingbot's binance_perpetual connector, and what it reads of the replies, by its source at commit
// 3351adad0a. Hummingbot itself does not run here.
import assert from "node:assert/strict";
import { test } from "node:test";

import { assertFields, startFrameworkDevnet, waitForMessage } from "./framework_testing.js";
import { openSocket } from "./order_testing.js";

const symbol = "BTCUSDC";
const KNOWN_STATUSES = ["NEW", "FILLED", "PARTIALLY_FILLED", "CANCELED", "EXPIRED", "REJECTED", "EXPIRED_IN_MATCH"];
const makeOrder = (name, price) => ({
  symbol,
  side: "BUY",
  quantity: "0.010",
  type: "LIMIT",
  newClientOrderId: `x-nbQe1H39${name}`,
  price,
  timeInForce: "GTX",
});

test("Hummingbot", async (context) => {
  const { devnet, venue, gateway, placeCounterOrder } = await startFrameworkDevnet(context);
  const readPublic = async (target) => (await gateway.send("GET", `/fapi/v1/${target}`)).body;
  // A POST has its parameters in the body. No request has recvWindow.
  const sendSigned = (method, path, parameters = {}) => {
    const fields = new URLSearchParams({ timestamp: Date.now(), ...parameters }).toString();
    const signed = `${fields}&signature=${gateway.sign(fields)}`;
    return method === "POST"
      ? gateway.send(method, `/fapi/${path}`, { body: signed })
      : gateway.send(method, `/fapi/${path}?${signed}`);
  };
  const call = async (...request) => (await sendSigned(...request)).body;
  const subscribe = async (path, ...channels) => {
    const socket = await openSocket(gateway, path);
    context.after(() => socket.terminate());
    channels.forEach((channel, id) =>
      socket.send(JSON.stringify({ method: "SUBSCRIBE", params: [`btcusdc${channel}`], id })),
    );
    return socket;
  };

  await context.test("starts", async () => {
    assert.deepEqual(await readPublic("ping"), {});
    assertFields(await readPublic("time"), { integer: "serverTime" });
    const [rule] = (await readPublic("exchangeInfo")).symbols;
    assert.deepEqual([rule.contractType, rule.status], ["PERPETUAL", "TRADING"]);
    assertFields(rule, { string: "symbol pair baseAsset quoteAsset marginAsset" });
    const filters = Object.fromEntries(rule.filters.map((filter) => [filter.filterType, filter]));
    assertFields(
      { ...filters.LOT_SIZE, ...filters.PRICE_FILTER, ...filters.MIN_NOTIONAL },
      { decimal: "minQty stepSize tickSize notional" },
    );
    assertFields((await call("GET", "v2/account")).assets[0], {
      string: "asset",
      decimal: "availableBalance walletBalance",
    });
    assertFields((await call("GET", "v2/positionRisk"))[0], {
      string: "symbol positionSide",
      decimal: "unRealizedProfit entryPrice positionAmt leverage",
    });
    assert.equal((await call("GET", "v1/positionSide/dual")).dualSidePosition, false);
    assert.deepEqual(await call("POST", "v1/positionSide/dual", { dualSidePosition: "False" }), {
      code: 200,
      msg: "success",
    });
    assert.equal((await call("POST", "v1/leverage", { symbol, leverage: 5 })).leverage, 5);
    assertFields(await readPublic(`premiumIndex?symbol=${symbol}`), {
      decimal: "indexPrice markPrice lastFundingRate",
      integer: "nextFundingTime",
    });
    assert.deepEqual(await call("GET", "v1/income", { symbol, incomeType: "FUNDING_FEE" }), []);
    assertFields(await readPublic(`ticker/24hr?symbol=${symbol}`), { decimal: "lastPrice" });
  });

  await context.test("follows the book and the funding rate", async () => {
    const bookSocket = await subscribe("/public/stream", "@depth");
    const marketSocket = await subscribe("/market/stream", "@aggTrade", "@markPrice");
    await waitForMessage(bookSocket, "the subscription", (message) => "result" in message);
    assertFields(await readPublic(`depth?symbol=${symbol}&limit=1000`), {
      integer: "lastUpdateId",
      array: "bids asks",
    });
    Object.assign(venue.book, { lastUpdateId: 101, bids: [["99991.0", "1"]] });
    const change = await waitForMessage(bookSocket, "a change", ({ stream }) => stream?.includes("@depth"));
    assertFields(change.data, { string: "s", integer: "u pu", array: "b a" });
    const mark = await waitForMessage(marketSocket, "a mark", ({ stream }) => stream?.includes("@markPrice"));
    assertFields(mark.data, { string: "s", decimal: "i p r", integer: "T" });
    // Any other message makes it reconnect.
    for (const message of marketSocket.messages) assert.ok("result" in message || "stream" in message);
  });

  await context.test("trades", async () => {
    const { listenKey } = (await gateway.send("POST", "/fapi/v1/listenKey")).body;
    const socket = await subscribe(`/private/ws?listenKey=${listenKey}`);
    assert.equal((await gateway.send("PUT", `/fapi/v1/listenKey?listenKey=${listenKey}`)).status, 200);
    const [order, startTime] = [makeOrder("filled", "100000.0"), Date.now() - 60_000];
    const placed = await call("POST", "v1/order", order);
    assertFields(placed, { integer: "orderId updateTime" });
    await waitForMessage(socket, "the order rests", ({ o }) => o?.X === "NEW" && o.t === 0);
    await placeCounterOrder({ side: "SELL", price: "100000" });
    const fill = await waitForMessage(socket, "the fill", ({ o }) => o?.X === "FILLED");
    assertFields(fill, { integer: "T" });
    assertFields(fill.o, { string: "c N ps", decimal: "n L l", integer: "t i T" });
    const { a: update } = await waitForMessage(socket, "the position", ({ e }) => e === "ACCOUNT_UPDATE");
    assertFields({ ...update.B[0], ...update.P[0] }, { string: "a s ps", decimal: "wb pa up ep" });
    for (const parameters of [{ orderId: placed.orderId }, { startTime }]) {
      const [trade] = await call("GET", "v1/userTrades", { symbol, ...parameters });
      assertFields(trade, {
        string: "positionSide commissionAsset",
        decimal: "commission price qty quoteQty",
        integer: "id orderId time",
      });
    }
    const queried = await call("GET", "v1/order", { symbol, origClientOrderId: order.newClientOrderId });
    assertFields(queried, { string: "symbol clientOrderId", integer: "orderId updateTime" });
    assert.ok(KNOWN_STATUSES.includes(queried.status) && !("code" in queried));
    const { clientOrderId: origClientOrderId } = await call("POST", "v1/order", makeOrder("cancelled", "99000.0"));
    assert.equal((await call("DELETE", "v1/order", { origClientOrderId, symbol })).status, "CANCELED");
  });

  await context.test("recognizes each error by its text", async () => {
    const assertError = ({ body }, code, text) =>
      assert.ok(body.code === code && body.msg.includes(text), JSON.stringify(body));
    assertError(
      await sendSigned("DELETE", "v1/order", { symbol, origClientOrderId: "x-nbQe1H39filled" }),
      -2011,
      "Unknown order sent",
    );
    assertError(
      await sendSigned("GET", "v1/order", { symbol, origClientOrderId: "absent" }),
      -2013,
      "Order does not exist",
    );
    assertError(await sendSigned("GET", "v2/account", { timestamp: 1 }), -1021, "Timestamp for this request");
    // A reduce-only order is sent in a halt too.
    await devnet.stopValidators();
    const unknown = await sendSigned("POST", "v1/order", {
      ...makeOrder("unknown", "101000.0"),
      side: "SELL",
      reduceOnly: "true",
    });
    assert.equal(unknown.status, 503);
    assertError(unknown, -1007, "Unknown error, please check your request or try again later.");
  });
});
