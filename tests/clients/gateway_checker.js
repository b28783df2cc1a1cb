// Checks a gateway's lists and user stream. The record also has its final `views` and the genesis's `markets`.
import { microUsd, parseUnits } from "@tuvalo/sdk";

import { getOrderName } from "./gateway_driver.js";
import { compareRows, maxExpiryBlocks, sumField } from "./record_checker.js";

// The stream of a gateway that is killed may lack the events of its last blocks.
const streamLagBlocks = 40;
const requestedReasons = ["requested", "cancel_all", "dead_man_switch", "total_size_filled"];

const findMarket = (markets, symbol) => markets.find(({ name }) => name === symbol);
const listOrderNames = (actions) =>
  new Map(actions.map(({ order, orderId }) => [orderId, order && getOrderName(order)]));

function getExpectedStatus(chain, orderId) {
  const end = chain.findEnd(orderId);
  if (!end) return chain.listEvents(orderId, "fill").length > 0 ? "PARTIALLY_FILLED" : "NEW";
  if (end.kind === "fill") return "FILLED";
  if (end.reason === "self_trade") return "EXPIRED_IN_MATCH";
  return requestedReasons.includes(end.reason) ? "CANCELED" : "EXPIRED";
}

function checkOrderList({ actions, views, markets }, chain, report) {
  const promise = "the gateway lists each order's true outcome";
  const names = listOrderNames(actions);
  for (const order of views.orders) if (!["saved", "dropped"].includes(order.stage)) report(promise, order);
  const rows = views.orders
    .filter(
      ({ stage, status, reason }) =>
        stage === "saved" && status !== "REJECTED" && reason !== "cancelled_before_arrival",
    )
    .map(({ clientOrderId, chainOrderId, submitTimeUs, height, status, executedQty, price, symbol }) => {
      const { tick, lot } = findMarket(markets, symbol);
      // Of an order whose record a power loss took, the gateway has no height, and no name until a request gives it.
      const isLost = submitTimeUs === null;
      const name =
        isLost && clientOrderId === `external_${chainOrderId}` ? names.get(BigInt(chainOrderId)) : clientOrderId;
      const acceptedHeight = isLost ? chain.listEvents(BigInt(chainOrderId))[0]?.height : height;
      return [name, acceptedHeight, status, parseUnits(executedQty, lot), parseUnits(price, tick)].join();
    });
  const expectedRows = [...chain.eventsByOrderId].map(([orderId, [{ height, order }]]) => {
    const { price } = chain.listEvents(orderId, "orderModified")[0] ?? order ?? {};
    const filledSize = sumField(chain.listEvents(orderId, "fill"), "size");
    return [names.get(orderId), height, getExpectedStatus(chain, orderId), filledSize, price].join();
  });
  compareRows(promise, rows, expectedRows, report);
}

function checkAccount({ views, markets, chainUpdates }, chain, report) {
  const fills = chain.events.filter(({ kind }) => kind === "fill");
  const tradeRows = views.trades.map(({ symbol, height, stealthAddress, side, price, qty, commission }) => {
    const { tick, lot } = findMarket(markets, symbol);
    const amounts = [parseUnits(price, tick), parseUnits(qty, lot), parseUnits(commission, microUsd)];
    return [height, stealthAddress, side.toLowerCase(), ...amounts].join();
  });
  const fillRows = fills.map((fill) =>
    [fill.height, fill.stealthAddress, fill.side, fill.price, fill.size, fill.fee].join(),
  );
  compareRows("the gateway lists every trade", tradeRows, fillRows, report);

  const getPosition = ({ name, lot }) =>
    parseUnits(views.positions.find(({ symbol }) => symbol === name)?.positionAmt ?? "0", lot);
  const amounts = [views.balance.balance, ...views.transfers.map(({ income }) => income)];
  const withdrawals = chain.events.filter(({ kind }) => kind === "withdrawal");
  // The account's first transfer is from before the gateway's first start.
  const devnetDepositMicroUsd = 10_000_000_000n;
  const transferAmounts = [devnetDepositMicroUsd, ...withdrawals.map(({ amount }) => amount)].slice(-1000);
  compareRows(
    "the gateway shows the true account",
    [...markets.map(getPosition), ...amounts.map((amount) => parseUnits(amount, microUsd))],
    [
      ...markets.map((_, index) => fills.findLast(({ market }) => market === index)?.positionSize ?? 0n),
      chainUpdates.at(-1).balance,
      ...transferAmounts,
    ],
    report,
  );
}

function checkUserStream({ actions, views, markets }, chain, report) {
  const promise = "stream events are final and complete";
  const ordersById = new Map(views.orders.map((order) => [order.orderId, order]));
  const names = listOrderNames(actions);
  const lostOrders = views.orders.filter(({ submitTimeUs }) => submitTimeUs === null);
  const lostOrdersByName = new Map(lostOrders.map((order) => [names.get(BigInt(order.chainOrderId)), order]));
  for (const { events, isTruncated } of views.connections) {
    // An order whose record was lost has another `orderId` after the restart.
    const findOrder = ({ i: id, c: name }) =>
      ordersById.get(id) ?? (isTruncated ? lostOrdersByName.get(name) : undefined);
    const changes = events.filter(({ e: type }) => type === "ORDER_TRADE_UPDATE").map((event) => event.o);
    const trades = changes.filter(({ x: type }) => type === "TRADE");
    const expectedTrades = views.trades.filter(({ id }) => id >= trades[0]?.t).slice(0, trades.length);
    const expectedRows = expectedTrades.map(({ id, orderId, price, qty }) => [id, orderId, price, qty].join());
    compareRows(
      promise,
      trades.map((trade) => [trade.t, findOrder(trade)?.orderId, trade.L, trade.l].join()),
      expectedRows,
      report,
    );
    for (const change of changes) {
      const order = findOrder(change);
      const hadNoEffect = change.X === "REJECTED" || /^dropped|cancelled_before_arrival/.test(change.reason);
      if (isTruncated && hadNoEffect && !ordersById.has(change.i)) continue;
      const { lot } = findMarket(markets, change.s);
      const isStatusKept = ["NEW", "PARTIALLY_FILLED", order?.status].includes(change.X);
      if (!order || !isStatusKept || parseUnits(change.z, lot) > parseUnits(order.executedQty, lot)) {
        report(promise, change, order);
      }
    }
  }
  for (const action of actions.filter(
    ({ kind, reply, isPreconfirmed }) => reply && isPreconfirmed && kind !== "place",
  )) {
    const connection = views.connections[action.connectionIndex];
    const expiryHeight = action.replyHeight + maxExpiryBlocks;
    if (!(connection?.lastHeight > expiryHeight + streamLagBlocks) || chain.findEffect(action)) continue;
    const [accepted] = chain.listEvents(action.orderId);
    const staysOpen =
      accepted?.height <= action.replyHeight && !(chain.findEnd(action.orderId)?.height <= expiryHeight);
    const isRejection = ({ o: change }) => change?.x === "REJECTED" && change.c === getOrderName(action.order);
    if (staysOpen && !connection.events.some(isRejection)) report("a pre-confirmation has an outcome", action);
  }
}

export const gatewayChecks = [checkOrderList, checkAccount, checkUserStream];
