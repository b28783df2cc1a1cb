// One validator proves an account of any size, also in a halt.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { decode } from "../dist/codec.js";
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

const largeOrderCount = 150;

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
  // With these orders, most heartbeats of the account have only the changes of its lists.
  largeKeys = await readKeys(devnet, 1);
  const trader = await connectTrader(context, devnet, largeKeys);
  await placeOrders(trader, largeOrderCount);
  trader.close();
});
after(() => devnet.stop());

function forgeBalance(message) {
  if (message.result?.kind === "success") message.result.view.balance = 1n;
  return message;
}

const pageForgeries = {
  "a forged balance": ({ view }) => (view.balance = 1n),
  "a forged order": ({ pages }) => (pages[0][20] ^= 1),
  "a list without its complete page": ({ proofs, pages }) => [proofs.shift(), pages.shift()],
  "a summary in place of the lists": (result) => Object.assign(result, { proofs: result.proofs.slice(-1), pages: [] }),
};
for (const [name, forgeResult] of Object.entries(pageForgeries)) {
  test(`C39: ${name} is rejected, and another validator is asked`, async (context) => {
    let copyCount = 0;
    const openTransport = interceptMessages((message) => {
      if (message.result?.kind === "success" && ++copyCount === 1) forgeResult(message.result);
      return message;
    });
    const snapshot = await (await connectTrader(context, devnet, largeKeys, { openTransport })).readAccount();
    assert.notEqual(snapshot.balance, 1n);
    assert.equal(snapshot.openOrders.length, largeOrderCount);
    assert.ok(copyCount >= 2);
  });
}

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
    if (message.result?.kind === "success") ++copyCount;
    return message;
  });
  const trader = await connectTrader(context, devnet, largeKeys, { openTransport });
  // A loaded machine can delay a reply until a second validator is asked.
  await waitUntil("a read has taken one copy", async () => {
    copyCount = 0;
    assert.equal((await trader.readAccountWithUsedIds()).openOrders.length, largeOrderCount);
    return copyCount === 1;
  });
});

test("long lists are exact after every update", async (context) => {
  const trader = await connectTrader(context, devnet, largeKeys);
  const ids = (await trader.readAccount()).openOrders.map(({ order }) => order.clientOrderId);
  for (let count = 0; count < 10; ++count) {
    const order = await makeOrder(trader, "buy");
    const cancel = { clientOrderId: ids.shift(), market: 0 };
    await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
    await submitUntilSaved(() => trader.cancelOrder(cancel, expiryBlocks));
    ids.push(order.clientOrderId);
    const { openOrders, usedIdRuns } = await trader.readAccountWithUsedIds();
    assert.deepEqual(
      openOrders.map(({ order }) => order.clientOrderId),
      ids,
    );
    assert.equal(usedIdRuns.at(-1).last, order.clientOrderId);
  }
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
    const isRefused = isBehind && message.kind === "accountReply";
    if (isBehind && address === addresses[1] && message.kind === "status")
      return { ...message, height: 1n, certificate: undefined };
    return isRefused ? { ...message, result: { kind: "failure", reason: "unavailable" } } : message;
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

test("C37: with one validator left, a first read of many orders is proven", async (context) => {
  const sender = await connectTrader(context, devnet, largeKeys);
  const order = await makeOrder(sender, "buy");
  const { height } = await submitUntilSaved(() => sender.placeOrder(order, expiryBlocks));
  const trader = await connectTrader(context, devnet, largeKeys);
  await runInHalt(trader, () =>
    runWhilePaused(1, async () => {
      const snapshot = await trader.readAccountWithUsedIds();
      assert.ok(snapshot.height >= height);
      assert.equal(snapshot.openOrders.length, largeOrderCount + 1);
      assert.equal(snapshot.usedIdRuns.at(-1).last, order.clientOrderId);
      assert.ok((await trader.readMarkets()).height >= height);
    }),
  );
});

test("C37: a lone validator's forgery is not returned in a halt, and the read ends once it has a proof", async (context) => {
  let isAlone = false;
  let forgeryCount = 0;
  const openTransport = interceptMessages((message, address) => {
    if (!isAlone || message.kind !== "accountReply") return message;
    if (address !== addresses[0]) return { ...message, result: { kind: "failure", reason: "unavailable" } };
    ++forgeryCount;
    return forgeBalance(message);
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  const { balance } = await trader.readAccount();
  await runInHalt(trader, async () => {
    isAlone = true;
    const read = trader.readAccountWithUsedIds();
    await waitUntil("validator 0 has forged two answers", () => forgeryCount >= 2);
    isAlone = false;
    assert.equal((await read).balance, balance);
  });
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

test("C92: a resumed trader reads in a halt", async (context) => {
  const witness = await connectTrader(context, devnet, keys);
  const { balance } = await witness.readAccount();
  await runInHalt(witness, async () => {
    const trader = await connectTrader(context, devnet, keys, { resumeAfter: witness.getStatus().height });
    assert.equal((await trader.readAccount()).balance, balance);
  });
});

test("C95: an account is no older than the markets that were read before it", async (context) => {
  const trader = await connectTrader(context, devnet, keys);
  for (let comparedCount = 0; comparedCount < 3;) {
    const { height } = await waitUntil("the markets are newer than the account", async () => {
      const [account, markets] = [await trader.readAccountSummary(), await trader.readMarkets()];
      return markets.height > account.height && markets;
    });
    const accountHeight = (await trader.readAccountSummary()).height;
    // A loaded machine can stall the chain, and a read in a stall may be older.
    if (trader.getStatus().state !== "live") continue;
    assert.ok(accountHeight >= height);
    ++comparedCount;
  }
});
