// Reads that no heartbeat covers are confirmed by digests. Both kinds work in a halt.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { decode, encode } from "../dist/codec.js";
import { TraderMessage } from "../dist/schema/messages.js";
import {
  connectTrader,
  expiryBlocks,
  interceptMessages,
  makeOrder,
  readKeys,
  runWithSignal,
  signalValidator,
  submitUntilSaved,
} from "./support.js";

let devnet;
let keys;
let largeKeys;
let addresses;

function placeOrders(trader, orderCount) {
  const placeOrder = async () => {
    const order = await makeOrder(trader, "buy");
    await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
  };
  return Promise.all(Array.from({ length: orderCount }, placeOrder));
}

before(async (context) => {
  devnet = await Devnet.start("--traders", 2, "--markets", 8, "--observers", 0, "--proof-profile", "none");
  keys = await readKeys(devnet, 0);
  addresses = (await devnet.readNodes()).validators.map((validator) => validator.client_address);
  // With these orders the account's snapshot is long enough for a digest.
  largeKeys = await readKeys(devnet, 1);
  const trader = await connectTrader(context, devnet, largeKeys);
  await placeOrders(trader, 20);
  trader.close();
});
after(() => devnet.stop());

function forgeBalance(message) {
  if (message.result?.snapshot) message.result.snapshot.balance = 1n;
  return message;
}

/** Makes validator 0 answer a `digestRequest` with a copy of the snapshot, as a faulty validator may. */
function requestCopiesFromValidator0(openTransport) {
  return async (options) => {
    const transport = await openTransport(options);
    if (options.address !== addresses[0]) return transport;
    const sendFrame = (frame) => {
      const message = decode(TraderMessage, frame);
      transport.sendFrame(message.kind === "digestRequest" ? encode(TraderMessage, message.request) : frame);
    };
    return { ...transport, sendFrame };
  };
}

test("C39: a forged copy is outvoted by digests", async (context) => {
  let digestCount = 0;
  let forgeryCount = 0;
  const openTransport = requestCopiesFromValidator0(
    interceptMessages((message, address) => {
      if (message.kind === "digestReply") ++digestCount;
      if (message.kind !== "accountReply" || address !== addresses[0]) return message;
      ++forgeryCount;
      return forgeBalance(message);
    }),
  );
  await waitUntil("a read has met the forgery", async () => {
    const trader = await connectTrader(context, devnet, largeKeys, { openTransport, preferredValidator: 0 });
    assert.notEqual((await trader.readAccountWithUsedIds()).balance, 1n);
    return forgeryCount > 0;
  });
  assert.ok(digestCount > 0);
});

test("C39: a copy that does not match the confirmed digest is replaced", async (context) => {
  let copyCount = 0;
  const openTransport = interceptMessages((message) =>
    message.kind === "accountReply" && ++copyCount === 1 ? forgeBalance(message) : message,
  );
  const trader = await connectTrader(context, devnet, largeKeys, { openTransport });
  assert.notEqual((await trader.readAccountWithUsedIds()).balance, 1n);
  assert.ok(copyCount >= 2);
});

test("C42: one validator's forged markets are not accepted while the others refuse", async (context) => {
  let refusalEndTimeMs;
  const openTransport = interceptMessages((message, address) => {
    if (message.kind !== "marketsReply") return message;
    if (address === addresses[0]) message.markets.parameters[0].name = "FORGED";
    refusalEndTimeMs ??= performance.now() + 2000;
    return address === addresses[0] || performance.now() > refusalEndTimeMs
      ? message
      : { ...message, markets: undefined };
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport, preferredValidator: 0 });
  assert.notEqual((await trader.readMarkets()).markets[0].parameters.name, "FORGED");
});

test("C40: a large account is transferred once", async (context) => {
  let copyCount = 0;
  const openTransport = interceptMessages((message) => {
    if (message.kind === "accountReply" && message.result.snapshot) ++copyCount;
    return message;
  });
  const trader = await connectTrader(context, devnet, largeKeys, { openTransport });
  assert.equal((await trader.readAccountWithUsedIds()).openOrders.length, 20);
  assert.equal(copyCount, 1);
});

async function runWhilePaused(index, run) {
  await signalValidator(devnet, index, "SIGSTOP");
  try {
    await run();
  } finally {
    await signalValidator(devnet, index, "SIGCONT");
  }
}

/** Calls `run` while only validators 0 and 1 are running, and `trader` has noticed the halt. */
function runInHalt(trader, run) {
  return runWithSignal(devnet, 2, "SIGSTOP", () =>
    runWhilePaused(3, async () => {
      await waitUntil("the trader is stalled", () => trader.getStatus().state === "stalled");
      await run();
    }),
  );
}

test("C37: in a halt, a validator that is behind gets the certificates", async (context) => {
  let isBehind = false;
  const alterMessage = (message, address) => {
    if (isBehind && address === addresses[1] && message.result?.snapshot) message.result.snapshot.height = 1n;
    return message;
  };
  const recordFrame = (frame) => {
    if (decode(TraderMessage, frame).certificates?.length > 1) isBehind = false;
    return true;
  };
  const trader = await connectTrader(context, devnet, keys, {
    openTransport: interceptMessages(alterMessage, recordFrame),
  });
  const { height } = await trader.readMarkets();
  await runInHalt(trader, async () => {
    isBehind = true;
    assert.ok((await trader.readAccountWithUsedIds()).height >= height);
  });
});

test("C37: with one validator left, a first read is proven", async (context) => {
  const sender = await connectTrader(context, devnet, largeKeys);
  const order = await makeOrder(sender, "buy");
  const { height } = await submitUntilSaved(() => sender.placeOrder(order, expiryBlocks));
  const trader = await connectTrader(context, devnet, largeKeys);
  await runInHalt(trader, () =>
    runWhilePaused(1, async () => {
      const snapshot = await trader.readAccount();
      assert.ok(snapshot.height >= height);
      assert.equal(snapshot.openOrders.length, 21);
      assert.ok((await trader.readMarkets()).height >= height);
    }),
  );
});

test("C37: with one validator left, the last confirmed state is read unless the account has changed", async (context) => {
  let isAlone = false;
  const openTransport = interceptMessages((message, address) => {
    if (!isAlone || message.kind !== "accountReply" || !message.result.snapshot) return message;
    if (address !== addresses[0]) return { ...message, result: { kind: "failure", reason: "unavailable" } };
    return forgeBalance(message);
  });
  const [stale, current] = await Promise.all([0, 1].map(() => connectTrader(context, devnet, keys, { openTransport })));
  await stale.readAccountWithUsedIds();
  const order = await makeOrder(stale, "buy", { timeInForce: "ioc" });
  const { height } = await submitUntilSaved(() => stale.placeOrder(order, expiryBlocks));
  await waitUntil("both traders have the update", () => current.getStatus().deliveredHeight >= height);
  const snapshot = await current.readAccountWithUsedIds();
  let read;
  await runInHalt(stale, async () => {
    isAlone = true;
    read = stale.readAccountWithUsedIds();
    assert.deepEqual(await current.readAccountWithUsedIds(), snapshot);
    isAlone = false;
  });
  assert.ok((await read).height >= height);
});

test("C47: in a halt, a read needs no primary", async (context) => {
  let isSilent = false;
  let isWaiting = false;
  const isSent = (frame) => {
    if (!isSilent || decode(TraderMessage, frame).isSubscribed !== true) return true;
    isWaiting = true;
    return false;
  };
  const trader = await connectTrader(context, devnet, keys, {
    openTransport: interceptMessages((message) => message, isSent),
  });
  const { balance } = await trader.readAccount();
  await runInHalt(trader, async () => {
    isSilent = true;
    await waitUntil("the trader has left its primary", () => isWaiting);
    assert.equal((await trader.readAccount()).balance, balance);
  });
});

test("C59: a trader that connects in a halt reads while it is between validators", async (context) => {
  const witness = await connectTrader(context, devnet, keys);
  const { balance } = await witness.readAccount();
  let isSilent = false;
  const isSent = (frame) => !isSilent || decode(TraderMessage, frame).isSubscribed !== true;
  await runInHalt(witness, () =>
    runWhilePaused(1, async () => {
      const openTransport = interceptMessages((message) => message, isSent);
      const trader = await connectTrader(context, devnet, keys, { openTransport });
      isSilent = true;
      await waitUntil("the trader has left its primary", () => trader.getStatus().validator === undefined);
      assert.equal((await trader.readAccountSummary()).balance, balance);
      assert.ok((await trader.readMarkets()).height > 0n);
    }),
  );
});

// It adds orders to `largeKeys`, so it follows the tests that count them.
test("a forged copy of more open orders than a heartbeat proves is outvoted", async (context) => {
  const orderCount = 129;
  const sender = await connectTrader(context, devnet, largeKeys);
  const { openOrders } = await sender.readAccount();
  await placeOrders(sender, orderCount - openOrders.length);
  let copyCount = 0;
  const openTransport = interceptMessages((message) =>
    message.kind === "accountReply" && ++copyCount === 1 ? forgeBalance(message) : message,
  );
  const snapshot = await (await connectTrader(context, devnet, largeKeys, { openTransport })).readAccount();
  assert.notEqual(snapshot.balance, 1n);
  assert.equal(snapshot.openOrders.length, orderCount);
  assert.ok(copyCount >= 2);
});
