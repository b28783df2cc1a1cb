// Checks what a trader was told against the account's verified updates and its statement. This file and
// gateway_checker.js report a violation under the name before the colon:
//   Every action is answered: with an outcome, a drop, an error or "unknown".
//   A pre-confirmation has an outcome: a killed gateway still knows each order that it acknowledged. An acknowledged
//     cancel or modify that fails has a `REJECTED` event.
//   An executed action is saved: at the reported height, and with the reported events.
//   A failed action has no effect: after a drop, `not_sent`, a refusal, or any error but -1007.
//   A duplicate id was accepted: -4116 and `duplicate_client_order_id` mean that the order exists.
//   An order executes once: through retries and restarts.
//   Only what was sent executes: with the terms or the amount that was sent.
//   Actions execute in order: that of one SDK trader or WebSocket, or of a reply and a later request. Cancels of one
//     order are exempt.
//   Fills keep the order's terms: its limit and total size, also after a modify. A stop fills only after it fires.
//   An ended order never fills: no event follows its cancel or last fill.
//   A cancel-all ends earlier orders: by its block, and in its scope.
//   A dead-man switch fires: by the first block past its timeout.
//   A bulk cancel has a cause: a cancel-all that was not sent before the order, or a switch that was due.
//   Each update comes once and in order: also across a restart.
//   A read shows the state of its height: the SDK's balance and open orders.
//   The statement has every balance change: with the same height, amount, trade and stealth address.
//   Stealth addresses are fresh: none repeats.
//   The gateway lists each order's true outcome: its status, price, filled size and height in `allOrders`.
//   The gateway lists every trade: in `userTrades`, once and in order.
//   The gateway shows the true account: the balance, the positions and the withdrawals.
//   Stream events are final and complete: no trade is missing while a stream is open, and no status is taken back.
//
// A record has `actions` (action_log.js), the `updates` and `snapshots` that its SDK delivered, `chainUpdates` from
// another client of the account, the observer's `statement`, and `blockTimesMs` by height.
import { inspect, isDeepStrictEqual } from "node:util";

import { isSentBefore } from "./action_log.js";

export const maxExpiryBlocks = 40;
export const formatHex = (bytes) => Buffer.from(bytes).toString("hex");
export const sumField = (rows, name) => rows.reduce((sum, row) => sum + row[name], 0n);

function groupByOrderId(rows) {
  const groups = new Map();
  for (const row of rows) if (row.orderId) groups.set(row.orderId, [...(groups.get(row.orderId) ?? []), row]);
  return groups;
}

/** The account's events, each with its `height`, its `index` among all and its `orderId`. */
export class ChainHistory {
  constructor(updates) {
    this.events = updates
      .flatMap(({ events, height, stealthAddresses }) => {
        const addresses = stealthAddresses.values();
        return events.map((event) => ({
          ...event,
          height: Number(height),
          orderId: (event.order ?? event).clientOrderId,
          stealthAddress: "amount" in event ? formatHex(addresses.next().value) : undefined,
        }));
      })
      .map((event, index) => ({ ...event, index }));
    this.eventsByOrderId = groupByOrderId(this.events);
  }

  listEvents(orderId, kind) {
    return (this.eventsByOrderId.get(orderId) ?? []).filter((event) => !kind || event.kind === kind);
  }

  findEnd(orderId) {
    return this.listEvents(orderId).find(
      ({ kind, remainingSize }) => kind === "orderCancelled" || remainingSize === 0n,
    );
  }

  /** The event that shows that a placement, cancel or amendment took effect. */
  findEffect({ kind, orderId }) {
    return this.listEvents(orderId).find((event) => {
      if (kind === "place") return event.kind === "orderAccepted";
      if (kind === "cancel") return event.reason === "requested";
      return event.kind === "orderModified" || event.reason === "total_size_filled";
    });
  }
}

function checkAnswers({ actions, views }, chain, report) {
  for (const action of actions) if (action.answer === undefined) report("every action is answered", action);
  const actionsByOrderId = groupByOrderId(actions);
  for (const action of actions.filter(({ order }) => order)) {
    const { kind, orderId, answer, height, minHeight, maxHeight } = action;
    const effect = chain.findEffect(action);
    const attempts = actionsByOrderId.get(orderId).filter((other) => other.kind === kind);
    // The gateway reports a cancel as done if it overtook its order, which is then never accepted.
    const isOvertaking = kind === "cancel" && action.reply && chain.listEvents(orderId).length === 0;
    const isInRange = effect?.height >= (height ?? minHeight) && effect.height <= (height ?? maxHeight);
    if (answer === "executed" && !isInRange && !isOvertaking) report("an executed action is saved", action, effect);
    if (answer === "duplicate" && !effect) report("a duplicate id was accepted", action);
    if (effect && !attempts.some(mayHaveExecuted)) report("a failed action has no effect", action, effect);
    const isForgotten =
      kind === "place" && action.reply?.code === -2013 && !views.connections[action.connectionIndex]?.isTruncated;
    if (action.isPreconfirmed && isForgotten) report("a pre-confirmation has an outcome", action);
    if (attempts.filter((other) => other.answer === "executed").length > 1) report("an order executes once", action);
  }
  for (const [orderId, events] of chain.eventsByOrderId) {
    const findAction = (kind) => actionsByOrderId.get(orderId)?.find((action) => action.kind === kind);
    if (chain.listEvents(orderId, "orderAccepted").length !== 1) report("an order executes once", events);
    const { order } = findAction("place") ?? {};
    const hasSentTerms =
      order &&
      Object.entries(order).every(([name, value]) => name === "number" || events[0].order?.[name] === value) &&
      ["cancel", "amend"].every((kind) => findAction(kind) || !chain.findEffect({ kind, orderId })) &&
      chain.listEvents(orderId, "orderModified").every(({ price }) => price === findAction("amend").price);
    if (!hasSentTerms) report("only what was sent executes", order, events);
    else checkFills(order, findAction("amend"), chain, orderId, report);
  }
}

function checkFills(order, amendment, chain, orderId, report) {
  const events = chain.listEvents(orderId);
  const end = chain.findEnd(orderId);
  if (end && end !== events.at(-1)) report("an ended order never fills", events);
  let { size: totalSize, price: limit } = order;
  let filledSize = 0n;
  for (const event of events) {
    if (event.kind === "orderModified") ({ totalSize, price: limit } = amendment);
    if (event.kind !== "fill") continue;
    filledSize += event.size;
    const isPastLimit = order.type === "limit" && (order.side === "buy" ? event.price > limit : event.price < limit);
    const isEarly = order.trigger && !(chain.listEvents(orderId, "orderTriggered")[0]?.index < event.index);
    if (filledSize > totalSize || isPastLimit || isEarly) report("fills keep the order's terms", order, events);
  }
}

const mayHaveExecuted = ({ answer }) => answer === "executed" || answer === "unknown";

/** Leaves out orders with several attempts, unless the answer says which one executed. */
function listEffectiveActions(actions, chain, kinds) {
  return [...groupByOrderId(actions).values()]
    .flatMap((group) =>
      group.filter(
        ({ kind, answer }) => answer === "executed" || group.filter((other) => other.kind === kind).length === 1,
      ),
    )
    .map((action) => ({ ...action, effect: chain.findEffect(action) }))
    .filter(({ kind, effect }) => effect && kinds.includes(kind));
}

function checkSequence({ actions }, chain, report) {
  const executed = listEffectiveActions(actions, chain, ["place", "amend"]);
  const latestByStream = new Map();
  for (const action of executed.sort((left, right) => left.effect.index - right.effect.index)) {
    for (const latest of latestByStream.values()) {
      if (isSentBefore(action, latest)) report("actions execute in order", action, latest);
    }
    if (!(latestByStream.get(action.stream)?.sendTick > action.sendTick)) latestByStream.set(action.stream, action);
  }
}

function checkBulkCancels({ actions, blockTimesMs }, chain, report) {
  const findFiringHeight = (height, { timeoutMs }) => {
    const firingHeight = blockTimesMs.findIndex((timeMs) => timeMs > blockTimesMs[height] + timeoutMs);
    return firingHeight < 0 ? Infinity : firingHeight;
  };
  const bulkActions = actions.filter((action) => /cancelAll|deadMan/.test(action.kind) && mayHaveExecuted(action));
  const placements = listEffectiveActions(actions, chain, ["place"]);
  // An order fires at the end of a block. In later blocks it belongs to the scope `resting`.
  const awaitsTrigger = ({ order, orderId }, height) =>
    !!order.trigger && !(chain.listEvents(orderId, "orderTriggered")[0]?.height < height);
  const isInScope = ({ kind, market, scope }, placement, height) =>
    market === placement.order.market &&
    (kind === "deadMan" || (scope === "triggers") === awaitsTrigger(placement, height));
  for (const bulk of bulkActions.filter(({ answer, timeoutMs }) => answer === "executed" && timeoutMs !== 0)) {
    const isSwitch = bulk.kind === "deadMan";
    const endHeight = isSwitch ? findFiringHeight(bulk.maxHeight, bulk) : bulk.maxHeight;
    const mayReplaceSwitch = (other) =>
      other !== bulk &&
      other.kind === "deadMan" &&
      other.market === bulk.market &&
      !isSentBefore(other, bulk) &&
      (other.height ?? other.minHeight) < endHeight &&
      other.maxHeight >= bulk.minHeight;
    if (endHeight === Infinity || (isSwitch && bulkActions.some(mayReplaceSwitch))) continue;
    const isCovered = (other) =>
      [bulk.height ?? bulk.minHeight, bulk.maxHeight].every((height) => isInScope(bulk, other, height));
    for (const placement of placements.filter((other) => isCovered(other) && isSentBefore(other, bulk))) {
      if (chain.findEnd(placement.orderId)?.height <= endHeight) continue;
      report(isSwitch ? "a dead-man switch fires" : "a cancel-all ends earlier orders", bulk, placement);
    }
  }
  for (const placement of placements) {
    const { reason, height } = chain.findEnd(placement.orderId) ?? {};
    const isCause = (bulk) => {
      const minHeight = bulk.height ?? bulk.minHeight;
      if (!isInScope(bulk, placement, height) || height < minHeight) return false;
      if (reason === "cancel_all") return bulk.scope && height <= bulk.maxHeight && !isSentBefore(bulk, placement);
      const isDue = bulk.timeoutMs > 0 && blockTimesMs[height] >= blockTimesMs[minHeight] + bulk.timeoutMs;
      return isDue && height <= findFiringHeight(bulk.maxHeight, bulk);
    };
    if (["cancel_all", "dead_man_switch"].includes(reason) && !bulkActions.some(isCause)) {
      report("a bulk cancel has a cause", placement, { reason, height });
    }
  }
}

/** An SDK's action has an id, so its outcome is compared exactly. */
function checkSdkOutcomes({ actions, chainUpdates }, chain, report) {
  const outcomes = new Map();
  for (const { height, events, outcomes: updateOutcomes } of chainUpdates) {
    for (const { orderId, refusal, firstEventIndex: first, eventCount } of updateOutcomes) {
      if (outcomes.has(formatHex(orderId))) report("an order executes once", formatHex(orderId));
      outcomes.set(formatHex(orderId), {
        height,
        refusal: refusal?.reason,
        events: events.slice(first, first + eventCount),
      });
    }
  }
  const indexes = new Map([...outcomes.keys()].map((id, index) => [id, index]));
  const lastIndexes = new Map();
  for (const action of actions.filter(({ final }) => final)) {
    const { state, height, refusal, events } = action.final;
    const outcome = outcomes.get(action.id);
    if (state === "saved" && !isDeepStrictEqual(outcome, { height, refusal, events })) {
      report("an executed action is saved", action, outcome);
    }
    if (outcome === undefined || outcome.refusal !== undefined) continue;
    if (!mayHaveExecuted(action)) report("a failed action has no effect", action, outcome);
    if (action.kind === "cancel") continue;
    if (lastIndexes.get(action.stream) > indexes.get(action.id)) report("actions execute in order", action);
    lastIndexes.set(action.stream, indexes.get(action.id));
  }
  const withdrawals = actions.filter(({ kind, id }) => kind === "withdraw" && outcomes.get(id)?.events.length > 0);
  const debits = chain.events.filter(({ kind }) => kind === "withdrawal");
  if (sumField(withdrawals, "amount") !== -sumField(debits, "amount")) report("only what was sent executes", debits);
}

function checkSdkUpdates({ updates, chainUpdates, snapshots }, chain, report) {
  const isChained = updates.slice(1).every(({ previousHeight }, index) => previousHeight === updates[index].height);
  if (!isChained || !isDeepStrictEqual(updates, chainUpdates.slice(0, updates.length))) {
    report("each update comes once and in order", updates.length);
  }
  for (const { height, balance, openOrders } of snapshots) {
    const update = chainUpdates.findLast((candidate) => candidate.height <= height);
    const isOpen = ([orderId, events]) => events[0].height <= height && !(chain.findEnd(orderId)?.height <= height);
    const expectedIds = new Set([...chain.eventsByOrderId].filter(isOpen).map(([orderId]) => orderId));
    const ids = new Set(openOrders.map(({ order }) => order.clientOrderId));
    if (update && (update.balance !== balance || !isDeepStrictEqual(ids, expectedIds))) {
      report("a read shows the state of its height", { height, balance, ids }, expectedIds);
    }
  }
}

function checkStatement({ statement, chainUpdates }, chain, report) {
  const describeRow = ({ kind, height, stealthAddress, amount, orderId, market, side, price, size, fee }) =>
    [kind, height, stealthAddress, amount, orderId ?? 0n, market, side, price, size, fee].join();
  const rows = statement.entries
    .filter(({ height }) => height >= chainUpdates[0].height)
    .map((entry) => ({ ...entry, orderId: entry.clientOrderId, stealthAddress: formatHex(entry.stealthAddress) }));
  const expectedRows = chain.events.filter(({ stealthAddress }) => stealthAddress);
  compareRows("the statement has every balance change", rows.map(describeRow), expectedRows.map(describeRow), report);
  if (sumField(statement.entries, "amount") !== chainUpdates.at(-1).balance) {
    report("the statement has every balance change", statement.entries.at(-1));
  }
  if (new Set(rows.map((row) => row.stealthAddress)).size !== rows.length) report("stealth addresses are fresh");
}

export function compareRows(promise, rows, expectedRows, report) {
  const index = [...rows, undefined].findIndex((row, position) => row !== expectedRows[position]);
  if (index >= 0) report(promise, { index, row: rows[index], expected: expectedRows[index] });
}

/** Returns one line for each violation. `moreChecks` take the same arguments as those here. */
export function findViolations(record, moreChecks = []) {
  const violations = [];
  const report = (promise, ...evidence) =>
    violations.push(`${promise}: ${inspect(evidence, { depth: 4, breakLength: Infinity, compact: true })}`);
  const chain = new ChainHistory(record.chainUpdates);
  const checks = [checkAnswers, checkSequence, checkBulkCancels, checkSdkOutcomes, checkSdkUpdates, checkStatement];
  for (const check of [...checks, ...moreChecks]) check(record, chain, report);
  return violations;
}
