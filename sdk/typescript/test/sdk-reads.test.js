// Reads are confirmed by digests, also in a halt.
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
let addresses;

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", 8, "--observers", 0, "--proof-profile", "none");
  keys = await readKeys(devnet, 0);
  addresses = (await devnet.readNodes()).validators.map((validator) => validator.client_address);
});
after(() => devnet.stop());

function forgeMarkets(message) {
  for (const market of message.result?.snapshot?.markets ?? []) {
    market.oraclePrice = 1n;
    market.parameters.name = "FORGED";
  }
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

test("C39: a forged price is outvoted by digests", async (context) => {
  let digestCount = 0;
  let forgeryCount = 0;
  const openTransport = requestCopiesFromValidator0(
    interceptMessages((message, address) => {
      if (message.kind === "digestReply") ++digestCount;
      if (message.kind === "marketsReply" && message.result.snapshot && address === addresses[0]) {
        message.result.snapshot.markets[0].oraclePrice = 1n;
        ++forgeryCount;
      }
      return message;
    }),
  );
  await waitUntil("a read has met the forgery", async () => {
    const trader = await connectTrader(context, devnet, keys, { openTransport, preferredValidator: 0 });
    assert.notEqual((await trader.readMarkets()).markets[0].oraclePrice, 1n);
    return forgeryCount > 0;
  });
  assert.ok(digestCount > 0);
});

test("C39: a copy that does not match the confirmed digest is replaced", async (context) => {
  let copyCount = 0;
  const openTransport = interceptMessages((message) =>
    message.kind === "marketsReply" && ++copyCount === 1 ? forgeMarkets(message) : message,
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  assert.notEqual((await trader.readMarkets()).markets[0].parameters.name, "FORGED");
  assert.ok(copyCount >= 2);
});

test("C42: one validator's markets are not accepted while the others refuse", async (context) => {
  let refusalEndTimeMs;
  const interceptedTransport = interceptMessages((message, address) => {
    if (address === addresses[0]) return forgeMarkets(message);
    if (message.kind !== "marketsReply" && message.kind !== "digestReply") return message;
    refusalEndTimeMs ??= performance.now() + 2000;
    if (performance.now() > refusalEndTimeMs) return message;
    return { kind: "marketsReply", requestId: message.requestId, result: { kind: "failure", reason: "over_quota" } };
  });
  const openTransport = requestCopiesFromValidator0(interceptedTransport);
  const trader = await connectTrader(context, devnet, keys, { openTransport, preferredValidator: 0 });
  assert.notEqual((await trader.readMarkets()).markets[0].parameters.name, "FORGED");
});

test("C40: a large account is transferred once", async (context) => {
  let copyCount = 0;
  const openTransport = interceptMessages((message) => {
    if (message.kind === "accountReply" && message.result.snapshot) ++copyCount;
    return message;
  });
  const trader = await connectTrader(context, devnet, await readKeys(devnet, 1), { openTransport });
  const placeOrder = async () => {
    const order = await makeOrder(trader, "buy");
    await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
  };
  await Promise.all(Array.from({ length: 20 }, placeOrder));
  assert.equal((await trader.readAccount()).openOrders.length, 20);
  assert.equal(copyCount, 1);
});

/** Calls `run` while only validators 0 and 1 are running, and `trader` has noticed the halt. */
function runInHalt(trader, run) {
  return runWithSignal(devnet, 2, "SIGSTOP", async () => {
    await signalValidator(devnet, 3, "SIGSTOP");
    try {
      await waitUntil("the trader is stalled", () => trader.getStatus().state === "stalled");
      await run();
    } finally {
      await signalValidator(devnet, 3, "SIGCONT");
    }
  });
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
    assert.ok((await trader.readAccount()).height >= height);
  });
});

test("C37: with one validator left, the last confirmed state is read unless the account has changed", async (context) => {
  let isAlone = false;
  const openTransport = interceptMessages((message, address) => {
    if (!isAlone || message.kind !== "accountReply" || !message.result.snapshot) return message;
    if (address !== addresses[0]) return { ...message, result: { kind: "failure", reason: "unavailable" } };
    message.result.snapshot.balance = 1n;
    return message;
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  await trader.readAccount();
  const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
  const { height } = await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
  const summary = await trader.readAccountSummary();
  let read;
  await runInHalt(trader, async () => {
    isAlone = true;
    read = trader.readAccount();
    assert.deepEqual(await trader.readAccountSummary(), summary);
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
