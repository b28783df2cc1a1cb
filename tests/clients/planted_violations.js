// Changes to a true record, each with the record's name and the promise that the checker must then report.
const findActions = ({ actions }, kind, answer = "executed") =>
  actions.filter((action) => action.kind === kind && action.answer === answer);
const listEvents = ({ chainUpdates }) => chainUpdates.flatMap(({ events }) => events);
const findEvent = (record, kind) => listEvents(record).find((event) => event.kind === kind);

const changeActions = (kind, answer, fields) => (record) =>
  findActions(record, kind, answer).forEach((action) => Object.assign(action, fields));
const removeActions = (kind) => (record) => (record.actions = record.actions.filter((action) => action.kind !== kind));
const reverseTicks = ({ actions }) =>
  actions.forEach((action) => (action.sendTick = action.answerTick = -action.sendTick));

const repeatEvents = (kind) => (record) => {
  const events = listEvents(record).filter((event) => event.kind === kind);
  const stealthAddresses = events.map(() => new Uint8Array(32));
  record.chainUpdates.push({ ...record.chainUpdates.at(-1), outcomes: [], events, stealthAddresses });
};

/** Adds a bulk cancel that was sent last, and is said to have executed before any order was accepted. */
const addBulkCancel = (fields) => (record) => {
  const { minHeight, stream } = record.actions[0];
  record.actions = record.actions.filter(({ kind }) => kind !== "deadMan");
  const times = { stream, sendTick: Infinity, minHeight, maxHeight: minHeight };
  record.actions.push({ ...fields, ...times, market: 0, answer: "executed" });
};

function hideChangeOutcome(record) {
  const [placement] = findActions(record, "place");
  const isKept = (event) => event.clientOrderId !== placement.orderId;
  for (const update of record.chainUpdates) update.events = update.events.filter(isKept);
  const connectionIndex = record.views.connections.push({ events: [], lastHeight: Infinity }) - 1;
  record.actions.push({
    ...placement,
    kind: "cancel",
    isPreconfirmed: true,
    connectionIndex,
    replyHeight: placement.height,
  });
}

const commonViolations = [
  ["every action is answered", changeActions("place", "executed", { answer: undefined })],
  ["an executed action is saved", changeActions("place", "executed", { height: 1 })],
  ["an executed action is saved", changeActions("amend", "no_effect", { answer: "executed" })],
  ["a failed action has no effect", changeActions("place", "executed", { answer: "no_effect" })],
  ["a failed action has no effect", changeActions("cancel", "executed", { answer: "no_effect" })],
  ["a failed action has no effect", changeActions("withdraw", "executed", { answer: "no_effect" })],
  ["a duplicate id was accepted", changeActions("place", "no_effect", { answer: "duplicate" })],
  ["an order executes once", repeatEvents("orderAccepted")],
  ["only what was sent executes", (record) => ++findEvent(record, "orderAccepted").order.size],
  ["only what was sent executes", removeActions("withdraw")],
  ["actions execute in order", reverseTicks],
  ["an ended order never fills", repeatEvents("fill")],
  ["fills keep the order's terms", (record) => (findEvent(record, "fill").size += 1000n)],
  ["a cancel-all ends earlier orders", addBulkCancel({ kind: "cancelAll", scope: "resting" })],
  ["a dead-man switch fires", addBulkCancel({ kind: "deadMan", timeoutMs: 100 })],
  ["a bulk cancel has a cause", (record) => ["cancelAll", "deadMan"].forEach((kind) => removeActions(kind)(record))],
  ["each update comes once and in order", ({ updates }) => updates.splice(1, 1)],
  ["a read shows the state of its height", ({ snapshots }) => ++snapshots.at(-1).balance],
  ["the statement has every balance change", ({ statement }) => statement.entries.pop()],
  ["stealth addresses are fresh", ({ statement }) => statement.entries.push(statement.entries.at(-1))],
];

const gatewayViolations = [
  ["a pre-confirmation has an outcome", hideChangeOutcome],
  [
    "the gateway lists each order's true outcome",
    ({ views }) => views.orders.forEach((order) => (order.status = "NEW")),
  ],
  ["the gateway lists every trade", ({ views }) => views.trades.pop()],
  ["the gateway shows the true account", ({ views }) => (views.balance.balance = "1")],
  ["stream events are final and complete", ({ views }) => views.connections[0].events.reverse()],
];

export const plantedViolations = [
  ...commonViolations.map((violation) => ["sdk", ...violation]),
  ...[...commonViolations, ...gatewayViolations].map((violation) => ["gateway", ...violation]),
];
