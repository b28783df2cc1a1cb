// What the SDK says of the chain and the account while validators lag, are silent, or end its logins.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  decode,
  deriveKeys,
  encode,
  formatAccountId,
  generatePhrase,
  openTlsTransport,
  parseKeyFile,
  Trader,
} from "@tuvalo/sdk";

import { Devnet, runTuvalo, waitUntil } from "../../../tests/harness/devnet.js";
import { ValidatorMessage } from "../dist/schema/messages.js";
import {
  connectTrader,
  expiryBlocks,
  interceptMessages,
  isSubmitFrame,
  makeOrder,
  readKeys,
  submitUntilSaved,
  timeoutMs,
} from "./support.js";

let devnet;
let keys;
let addresses;

before(async () => {
  devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  keys = await readKeys(devnet, 0);
  addresses = (await devnet.readNodes()).validators.map((validator) => validator.client_address);
});
after(() => devnet.stop());

async function saveOrder(trader) {
  const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
  return submitUntilSaved(() => trader.placeOrder(order, expiryBlocks));
}

const makeLogout = () => ({
  kind: "loginReply",
  results: [{ account: keys.accountId, isAuthorized: false, updateHeightBound: 0n }],
});

test("C1: deliveredHeight never covers an update that has not been emitted", async (context) => {
  const first = await connectTrader(context, devnet, keys);
  const resumeAfter = first.getStatus().deliveredHeight;
  while (first.updates.length < 3) await saveOrder(first);
  const { chain_id: chainId } = await devnet.readNodes();
  const second = new Trader({ chainId, seeds: addresses, signer: keys, resumeAfter, timeoutMs });
  context.after(() => second.close());
  const checkpoints = [];
  second.on("update", () => checkpoints.push(second.getStatus().deliveredHeight));
  await second.connect();
  await waitUntil("every update is delivered", () => checkpoints.length >= 3);
  const countCoveredUpdates = (checkpoint) => first.updates.filter(({ height }) => height <= checkpoint).length;
  assert.deepEqual(checkpoints.slice(0, 3).map(countCoveredUpdates), [1, 2, 3]);
});

test("C5: a read skips snapshots from below a height that the trader has reported", async (context) => {
  let oldResult;
  let staleReplyCount = 0;
  const openTransport = interceptMessages((message) => {
    if (message.kind !== "accountReply" || message.result.kind !== "success") return message;
    oldResult ??= message.result;
    return staleReplyCount-- > 0 ? { ...message, result: oldResult } : message;
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  await trader.readAccountWithUsedIds();
  const { height } = await saveOrder(trader);
  staleReplyCount = 3;
  assert.ok((await trader.readAccountWithUsedIds()).height >= height);
});

test("C2: a new trader's first read passes a validator that is cut off", async (context) => {
  const frozen = {};
  const recordMessages = interceptMessages((message) => {
    if (message.result?.kind !== "failure") frozen[message.kind] ??= message;
    return message;
  });
  const first = await connectTrader(context, devnet, keys, { openTransport: recordMessages });
  await first.readAccount();
  const { height } = await saveOrder(first);
  const openTransport = interceptMessages((message, address) => {
    if (address !== addresses[3]) return message;
    if (message.kind === "status") return { ...frozen.status, state: "stalled", ageMs: 60_000n };
    return message.kind === "accountReply" ? { ...message, result: frozen.accountReply.result } : message;
  });
  for (const method of ["readAccount", "readAccountWithUsedIds"]) {
    const second = await connectTrader(context, devnet, keys, { openTransport, preferredValidator: 3 });
    assert.ok((await second[method]()).height >= height);
  }
});

test("C101: a new trader's first read passes over a third of stake that hears of blocks late", async (context) => {
  const chain = await Devnet.start("--stakes", "2,1,1,1", "--traders", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => chain.stop());
  const signer = await readKeys(chain, 0);
  const lateAddress = (await chain.readNodes()).validators[0].client_address;
  const frozen = {};
  const recordMessages = interceptMessages((message) => {
    if (message.kind === "status" ? message.certificate : message.result?.kind === "success")
      frozen[message.kind] ??= message;
    return message;
  });
  const first = await connectTrader(context, chain, signer, { openTransport: recordMessages });
  await first.readAccount();
  const { height } = await saveOrder(first);
  const openTransport = interceptMessages((message, address) => {
    if (address !== lateAddress) return message;
    if (message.kind === "status") return { ...frozen.status, state: "stalled", ageMs: 60_000n };
    if (message.kind === "updatesReply") return { ...message, blocks: [] };
    if (message.kind === "provenHeartbeats") return undefined;
    return message.kind === "accountReply" ? { ...message, result: frozen.accountReply.result } : message;
  });
  const second = await connectTrader(context, chain, signer, { openTransport, preferredValidator: 0 });
  assert.ok((await second.readAccount()).height >= height);
});

test("C6: a trader whose validators are all stalled below its height says stalled", async (context) => {
  let oldStatus;
  let isHalted = false;
  const openTransport = interceptMessages((message) => {
    if (message.kind === "provenHeartbeats" && isHalted) return undefined;
    if (message.kind !== "status") return message;
    oldStatus ??= message;
    return isHalted ? { ...oldStatus, state: "stalled", ageMs: 60_000n } : message;
  });
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  await saveOrder(trader);
  isHalted = true;
  const countMoves = () => trader.failures.filter(({ message }) => /no result above/.test(message)).length;
  const moveCount = countMoves();
  await waitUntil("the trader has moved twice", () => countMoves() >= moveCount + 2);
  assert.equal(trader.getStatus().state, "stalled");
});

test("C7: the age of a pushed result includes its time in transit", async (context) => {
  let heldFrames;
  let holdTimeMs;
  const transport = interceptMessages((message) => {
    if (message.kind === "provenUpdates" && heldFrames !== undefined) holdTimeMs = performance.now();
    // Only pushed updates advance the head while frames are held.
    return message.kind === "status" && heldFrames !== undefined ? { ...message, certificate: undefined } : message;
  });
  const provenUpdatesIndex = 7;
  const openTransport = (options) =>
    transport({
      ...options,
      onFrame: (frame) =>
        heldFrames !== undefined && frame[0] === provenUpdatesIndex
          ? heldFrames.push(() => options.onFrame(frame))
          : options.onFrame(frame),
    });
  const sender = await connectTrader(context, devnet, keys);
  const reader = await connectTrader(context, devnet, keys, { openTransport });
  // The attempt is repeated if the reader has left the validator whose update was held.
  const { ageMs, transitMs } = await waitUntil("a held update has advanced the head", async () => {
    const { height: startHeight } = reader.getStatus();
    await waitUntil("the reader has a new result", () => reader.getStatus().height > startHeight);
    [heldFrames, holdTimeMs] = [[], performance.now()];
    const { height } = await saveOrder(sender);
    await waitUntil("the update is 300 ms old", () => performance.now() - holdTimeMs > 300);
    const transitMs = performance.now() - holdTimeMs;
    for (const releaseFrame of heldFrames) releaseFrame();
    heldFrames = undefined;
    const status = reader.getStatus();
    return status.height === height && { ageMs: status.ageMs, transitMs };
  });
  assert.ok(ageMs >= transitMs, `ageMs is ${ageMs} after ${transitMs} ms in transit`);
});

test("C8: a drop is proven after the validators have ended the prover's logins", async (context) => {
  const endLogins = [];
  const openTransport = (options) => {
    let isLoggedOut = false;
    const alterMessage = (message) => {
      if (message.kind === "provenHeartbeats") return undefined;
      if (message.kind !== "dropReply") return message;
      if (isLoggedOut) return { ...message, statement: { ...message.statement, accounts: [], updateHeights: [] } };
      return message;
    };
    endLogins.push(() => {
      isLoggedOut = true;
      options.onFrame(encode(ValidatorMessage, makeLogout()));
    });
    return interceptMessages(alterMessage, (frame) => !isSubmitFrame(frame))(options);
  };
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  const order = await makeOrder(trader, "buy");
  assert.equal((await trader.placeOrder(order).waitUntilFinal(timeoutMs)).state, "dropped");
  for (const endLogin of endLogins.splice(0)) endLogin();
  assert.equal((await trader.placeOrder(order).waitUntilFinal(timeoutMs)).state, "dropped");
});

test("C10: an ended login and the refusals of stalled validators do not close the trader", async (context) => {
  const endLogins = [];
  let isRefusing = false;
  let refusalCount = 0;
  const transport = interceptMessages((message) => {
    if (isRefusing && message.kind === "status") return { ...message, state: "stalled" };
    if (!isRefusing || message.kind !== "loginReply") return message;
    isRefusing = ++refusalCount < 2;
    return { ...message, results: [{ ...message.results[0], isAuthorized: false }] };
  });
  const openTransport = (options) => {
    endLogins.push(() => options.onFrame(encode(ValidatorMessage, makeLogout())));
    return transport(options);
  };
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  isRefusing = true;
  for (const endLogin of endLogins.splice(0)) endLogin();
  await trader.readAccountSummary();
  assert.equal(refusalCount, 2);
});

test("a key that was never authorized fails to connect with that reason", async (context) => {
  const path = join(devnet.scratchDirectory, "unauthorized.key");
  await runTuvalo("key", "create-trade-key", "--account", formatAccountId(keys.accountId), "--output", path);
  await assert.rejects(connectTrader(context, devnet, parseKeyFile(await readFile(path, "utf8"))), /not authorized/);
});

test("C18: the next seed is tried before a silent one has timed out", async (context) => {
  const silentSeeds = Array.from({ length: 5 }, (_, index) => `silent-${index}.invalid:1`);
  let pendingCount = 0;
  let maxPendingCount = 0;
  const openTransport = async (options) => {
    if (!silentSeeds.includes(options.address)) return interceptMessages((message) => message)(options);
    maxPendingCount = Math.max(maxPendingCount, ++pendingCount);
    await once(options.signal, "abort");
    --pendingCount;
    throw options.signal.reason;
  };
  await connectTrader(context, devnet, keys, { openTransport, seeds: [...silentSeeds, ...addresses] });
  assert.ok(maxPendingCount > 1);
  assert.equal(pendingCount, 0);
});

test("C28: missed updates are delivered although their page takes 3 s to arrive", async (context) => {
  const openTransport = (options) => {
    let queue = Promise.resolve();
    const deliverFrame = async (frame) => {
      for (let step = 0; decode(ValidatorMessage, frame).blocks?.length > 0 && step < 150; ++step) {
        options.onPartialFrame?.();
        await sleep(20);
      }
      options.onFrame(frame);
    };
    return openTlsTransport({ ...options, onFrame: (frame) => (queue = queue.then(() => deliverFrame(frame))) });
  };
  const trader = await connectTrader(context, devnet, keys, { openTransport, resumeAfter: 0n });
  await waitUntil("an update is delivered", () => trader.updates.length > 0);
  assert.equal(trader.updates[0].previousHeight, 0n);
});

test("C30: a wait without a time limit does not time out at once", async (context) => {
  const trader = await connectTrader(context, devnet, keys);
  const handle = trader.placeOrder(await makeOrder(trader, "buy", { timeInForce: "ioc" }), expiryBlocks);
  assert.match((await handle.waitUntilFinal(Infinity)).state, /saved|dropped/);
});

test("K12: the age includes the time for which the host was suspended", async (context) => {
  const trader = await connectTrader(context, devnet, keys);
  const resumeTimeMs = Date.now() + 3_600_000;
  const { mock } = context.mock.method(Date, "now", () => resumeTimeMs);
  const { ageMs } = trader.getStatus();
  mock.restore();
  assert.ok(ageMs > 3_500_000);
});

test("K14: a refusal for an unregistered account is reported although its push is lost", async (context) => {
  const refusedIds = new Set();
  const openTransport = interceptMessages((message) => {
    if (message.kind !== "provenUpdates") return message;
    for (const { orderId } of message.updates.flatMap(({ outcomes }) => outcomes))
      refusedIds.add(Buffer.from(orderId).toString("hex"));
    return undefined;
  });
  const trader = await connectTrader(context, devnet, deriveKeys(generatePhrase()), { openTransport });
  const { state, refusal } = await waitUntil("a block has refused an action", async () => {
    const handle = trader.submitOperation({ kind: "setLeverage", market: 0, leverage: 2 }, expiryBlocks);
    const progress = await handle.waitUntilFinal(timeoutMs);
    return refusedIds.has(handle.id) && progress;
  });
  assert.deepEqual([state, refusal], ["saved", "not_registered"]);
});
