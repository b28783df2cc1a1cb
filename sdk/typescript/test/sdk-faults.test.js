// The SDK against validators that forge, withhold, pause, die and halt.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { TimeoutError } from "@tuvalo/sdk";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import {
  allocateClientOrderId,
  connectTrader,
  expiryBlocks,
  getAcceptedIds,
  interceptMessages,
  isSubmitFrame,
  makeOrder,
  readKeys,
  runWithSignal,
  signalValidator,
  submitUntilSaved,
  timeoutMs,
} from "./support.js";

let devnet;
let keys;

before(async () => {
  devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0);
  keys = await readKeys(devnet, 0);
});
after(() => devnet.stop());

const flipBit = (bytes) => bytes.with(5, bytes[5] ^ 1);
const makeIocOrder = (trader) => makeOrder(trader, "buy", { timeInForce: "ioc" });
const countFailures = (trader, pattern) => trader.failures.filter((error) => pattern.test(error.message)).length;

test("an order is pre-confirmed with evidence, and then saved", async (context) => {
  const trader = await connectTrader(context, devnet, keys);
  const { handle, evidence } = await waitUntil("an order is pre-confirmed", async () => {
    const handle = trader.placeOrder(await makeIocOrder(trader), expiryBlocks);
    const answer = await handle.waitForPreconfirmation(timeoutMs);
    return answer.state === "preconfirmed" && { handle, evidence: answer.evidence };
  });
  assert.deepEqual(
    evidence.orders.map(({ orderId }) => Buffer.from(orderId).toString("hex")),
    [handle.id],
  );
  assert.equal((await handle.waitUntilFinal(timeoutMs)).state, "saved");
});

test("a forged pre-confirmation is never reported", async (context) => {
  const openTransport = interceptMessages((message) =>
    message.kind === "preconfirmation" ? { ...message, signature: flipBit(message.signature) } : message,
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  await waitUntil("a forgery was rejected", async () => {
    const answer = await trader.placeOrder(await makeIocOrder(trader), expiryBlocks).waitForPreconfirmation(timeoutMs);
    assert.notEqual(answer.state, "preconfirmed");
    return countFailures(trader, /the promise of round \d+ has no valid signature/) > 0;
  });
});

test("a forged outcome is rejected, and another validator gives the true one", async (context) => {
  let forgerAddress;
  const refusal = { kind: "trading", reason: "insufficient_margin" };
  const forgeUpdates = (proven) => ({
    ...proven,
    updates: proven.updates.map((update) => ({
      ...update,
      outcomes: update.outcomes.map((outcome) => ({ ...outcome, refusal })),
    })),
  });
  const openTransport = interceptMessages((message, address) => {
    const hasUpdates = message.kind === "provenUpdates" || message.blocks?.length > 0;
    if (!hasUpdates || address !== (forgerAddress ??= address)) return message;
    return message.kind === "provenUpdates"
      ? forgeUpdates(message)
      : { ...message, blocks: message.blocks.map(forgeUpdates) };
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  const order = await makeIocOrder(trader);
  const outcome = await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
  assert.deepEqual([outcome.state, outcome.refusal], ["saved", undefined]);
  assert.ok(countFailures(trader, /not under the update root/) > 0);
  assert.deepEqual(
    getAcceptedIds(trader).filter((id) => id === order.clientOrderId),
    [order.clientOrderId],
  );
});

test("an executed order is not reported as dropped when its outcome is withheld and every drop statement is forged", async (context) => {
  let isForging = false;
  const openTransport = interceptMessages((message) => {
    if (message.kind === "provenHeartbeats") return undefined;
    if (!isForging) return message;
    if (message.kind === "provenUpdates") return undefined;
    if (message.kind === "updatesReply") return { ...message, blocks: [] };
    if (message.kind !== "dropReply") return message;
    return { ...message, statement: { ...message.statement, updateHeights: message.statement.accounts.map(() => 0n) } };
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  const order = await makeIocOrder(trader);
  isForging = true;
  const handle = trader.placeOrder(order, expiryBlocks);
  await waitUntil(
    "8 forgeries were rejected",
    () => countFailures(trader, /drop statement .* no valid signature/) >= 8,
  );
  assert.ok(["sent", "preconfirmed", "refused"].includes(handle.progress.state));
  isForging = false;
  assert.equal((await handle.waitUntilFinal(timeoutMs)).state, "saved");
});

test("without heartbeats a lost order is dropped, but only on the word of more than a third of stake", async (context) => {
  const [{ client_address: firstAddress }] = (await devnet.readNodes()).validators;
  let isOnlyFirstHeard = true;
  let statementCount = 0;
  const alterMessage = (message, address) => {
    if (message.kind === "provenHeartbeats") return undefined;
    if (message.kind !== "dropReply" || !isOnlyFirstHeard) return message;
    if (address !== firstAddress)
      return { ...message, statement: { ...message.statement, accounts: [], updateHeights: [] } };
    statementCount += message.statement.accounts.length;
    return message;
  };
  const openTransport = interceptMessages(alterMessage, (frame) => !isSubmitFrame(frame));
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  const handle = trader.placeOrder(await makeIocOrder(trader));
  await waitUntil("one validator has stated the drop three times", () => statementCount >= 3);
  assert.equal(handle.progress.state, "sent");
  isOnlyFirstHeard = false;
  assert.deepEqual(await handle.waitUntilFinal(timeoutMs), { state: "dropped" });
});

test("a withheld update is fetched when the next one reveals the gap", async (context) => {
  let withheldCount = 0;
  const openTransport = interceptMessages((message) =>
    message.kind === "provenUpdates" && withheldCount++ === 0 ? undefined : message,
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  const first = trader.placeOrder(await makeIocOrder(trader), expiryBlocks);
  await waitUntil("the first update was withheld", () => withheldCount > 0 || first.progress.state === "saved");
  const order = await makeIocOrder(trader);
  await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
  assert.equal(first.progress.state, "saved");
  assert.equal(trader.updates.at(-1).previousHeight, trader.updates.at(-2).height);
});

test("a refused order that executes is still saved", async (context) => {
  const refuseOrder = ({ orderId }) => ({ orderId, reason: "overloaded" });
  const openTransport = interceptMessages((message) =>
    message.kind === "preconfirmation" ? { kind: "refusals", orders: message.orders.map(refuseOrder) } : message,
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  await waitUntil("a refused order is saved", async () => {
    const handle = trader.placeOrder(await makeIocOrder(trader), expiryBlocks);
    const answer = await handle.waitForPreconfirmation(timeoutMs);
    return `${answer.state} ${(await handle.waitUntilFinal(timeoutMs)).state}` === "refused saved";
  });
});

test("a resumeAfter above the chain's height does not connect", async (context) => {
  const connecting = connectTrader(context, devnet, keys, { resumeAfter: 10n ** 9n, timeoutMs: 500 });
  await assert.rejects(connecting, TimeoutError);
});

test("the trader closes when the validators no longer serve its updates", async (context) => {
  const openTransport = interceptMessages((message) =>
    message.kind === "updatesReply" ? { ...message, failure: "unavailable", blocks: [] } : message,
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport, resumeAfter: 0n });
  await waitUntil("the trader has closed", () => trader.getStatus().state === "closed");
  assert.throws(() => trader.cancelOrder({ clientOrderId: 1n, market: 0 }), /updates above height 0 are not served/);
});

test("K3: the trader asks every validator for its updates, and waits for one that is busy", async (context) => {
  const addresses = [];
  let busyCount = 0;
  // Only the fourth validator that it asks holds them, and that one is busy during its whole first connection.
  const openTransport = interceptMessages((message, address) => {
    if (message.kind !== "updatesReply") return message;
    if (!addresses.includes(address)) addresses.push(address);
    if (address !== addresses[3]) return { ...message, failure: "unavailable", blocks: [] };
    return ++busyCount <= 5 ? { ...message, failure: "over_quota", blocks: [] } : message;
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport, resumeAfter: 0n });
  const hasFirstUpdate = () => trader.updates[0]?.previousHeight === 0n;
  await waitUntil("the trader has decided", () => hasFirstUpdate() || trader.getStatus().state === "closed");
  assert.ok(hasFirstUpdate());
});

test("busy validators neither close the trader nor count as having no updates", async (context) => {
  const openTransport = interceptMessages((message) =>
    message.kind === "updatesReply" ? { ...message, failure: "over_quota", blocks: [] } : message,
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport, resumeAfter: 0n });
  const isClosed = () => trader.getStatus().state === "closed";
  await waitUntil("every validator was busy", () => countFailures(trader, /too busy/) > 4 || isClosed());
  assert.ok(!isClosed());
});

test("updates that are not served during a halt do not close the trader", async (context) => {
  const openTransport = interceptMessages((message) => {
    if (message.kind === "status") return { ...message, ageMs: 10_000n };
    if (message.kind !== "updatesReply") return message;
    return { ...message, failure: "unavailable", blocks: [] };
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport, resumeAfter: 0n });
  const countRefusingValidators = () => countFailures(trader, /are not served/);
  await waitUntil(
    "every validator has refused",
    () => countRefusingValidators() > 4 || trader.getStatus().state === "closed",
  );
  assert.notEqual(trader.getStatus().state, "closed");
});

for (const signal of ["SIGSTOP", "SIGKILL"]) {
  test(`after ${signal} of its validator, the trader moves, and each order executes at most once and in order`, async (context) => {
    const trader = await connectTrader(context, devnet, keys);
    const order = await makeIocOrder(trader);
    const { validator } = await waitUntil(
      "the trader is connected",
      () => trader.getStatus().validator !== undefined && trader.getStatus(),
    );
    const ids = Array.from({ length: 400 }, allocateClientOrderId);
    const handles = ids.map((clientOrderId) => trader.placeOrder({ ...order, clientOrderId }, expiryBlocks));
    await handles[0].waitForPreconfirmation(timeoutMs);
    await runWithSignal(devnet, validator, signal, async () => {
      const results = await Promise.all(handles.map((handle) => handle.waitUntilFinal(timeoutMs)));
      assert.deepEqual(
        results.filter(({ state }) => state !== "saved" && state !== "dropped"),
        [],
      );
      const executedIds = ids.filter(
        (_, index) => results[index].state === "saved" && results[index].refusal === undefined,
      );
      assert.deepEqual(
        getAcceptedIds(trader).filter((id) => id >= ids[0]),
        executedIds,
      );
      assert.equal((await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks))).state, "saved");
      assert.notEqual(trader.getStatus().validator, validator);
    });
  });
}

test("in a halt the trader says stalled and drops nothing, and afterwards the order resolves", async (context) => {
  const trader = await connectTrader(context, devnet, keys);
  const order = await makeIocOrder(trader);
  for (const index of [0, 1]) await signalValidator(devnet, index, "SIGSTOP");
  let handle;
  try {
    await waitUntil(
      "the trader is stalled",
      () => trader.getStatus().state === "stalled" && trader.getStatus().ageMs > 2000,
    );
    handle = trader.placeOrder(order);
    await assert.rejects(
      handle.waitUntilFinal(3000),
      (error) => error instanceof TimeoutError && /stalled at height/.test(error.message),
    );
  } finally {
    for (const index of [0, 1]) await signalValidator(devnet, index, "SIGCONT");
  }
  assert.ok(["saved", "dropped"].includes((await handle.waitUntilFinal(timeoutMs)).state));
  await waitUntil("the trader is live", () => trader.getStatus().state === "live");
});

test("a trader that can reach no validator says stalled", async (context) => {
  let isReachable = true;
  const openTransport = interceptMessages((message) => (isReachable ? message : undefined));
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  isReachable = false;
  await waitUntil("the trader is stalled", () => trader.getStatus().state === "stalled");
  isReachable = true;
  await waitUntil("the trader is live", () => trader.getStatus().state === "live");
});
