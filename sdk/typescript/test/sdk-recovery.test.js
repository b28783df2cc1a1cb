// What the client does around failed validators, lookups and outages. No test here needs a chain.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { promisify } from "node:util";

import { deriveKeys, encode, generatePhrase, runTwap, Trader } from "@tuvalo/sdk";

import { ActionStream } from "../dist/action-stream.js";
import { BundleQueue } from "../dist/bundle-queue.js";
import { BundleSigner } from "../dist/bundle-signer.js";
import { Order } from "../dist/order.js";
import { createCachedLookup } from "../dist/platform/name-cache.js";
import { ValidatorMessage } from "../dist/schema/messages.js";
import { Session } from "../dist/session.js";
import { encodeBatch } from "../dist/submission.js";

const signer = deriveKeys(generatePhrase());
const createTrader = (options) => new Trader({ chainId: "00".repeat(32), seeds: ["seed:1"], signer, ...options });

test("C90: a silent name has one lookup, and a known name does not wait for its own", async () => {
  const names = [];
  const lookup = promisify(
    createCachedLookup((name) => {
      const isAnswered = name === "good" && !names.includes(name);
      names.push(name);
      return isAnswered ? Promise.resolve([{ address: "192.0.2.1", family: 4 }]) : new Promise(() => {});
    }),
  );
  for (let count = 0; count < 3; ++count) {
    void lookup("silent", {});
    assert.equal(await lookup("good", {}), "192.0.2.1");
    await setImmediate();
  }
  assert.deepEqual(names, ["silent", "good", "good"]);
});

test("two silent names do not delay a third", { todo: "C90: its first lookup waits for a thread" }, async () => {
  let freeThreadCount = 2;
  const lookup = promisify(
    createCachedLookup((name) =>
      freeThreadCount-- > 0 && name === "good"
        ? Promise.resolve([{ address: "192.0.2.1", family: 4 }])
        : new Promise(() => {}),
    ),
  );
  for (const name of ["first", "second"]) void lookup(name, {});
  assert.equal(await Promise.race([lookup("good", {}), setImmediate()]), "192.0.2.1");
});

test("C91: a session stops although the validator set has shrunk below its count of failures", async () => {
  const validators = Array.from({ length: 7 }, (_, index) => ({ index }));
  const session = new Session(
    { verifier: { latestEpoch: 1, getCommittee: () => ({ validators }) } },
    { onTick() {}, isWitnessSending: () => false },
  );
  let attemptCount = 0;
  session.findResponsiveTarget = () => Promise.resolve();
  session.useValidator = () => {
    assert.ok(++attemptCount < 100);
    if (attemptCount === 5) validators.length = 4;
    if (attemptCount === 6) session.stop();
    return Promise.resolve(0);
  };
  await session.run([]);
  assert.equal(attemptCount, 6);
});

test("C96: the error of connect keeps the height of a validator that is catching up", async () => {
  const frame = encode(ValidatorMessage, {
    kind: "disconnect",
    reason: "catching_up",
    detail: "finalized height is 7",
  });
  const openTransport = ({ address, checkCertificate, onFrame }) => {
    if (address === "down:1") return Promise.reject(new Error("refused"));
    checkCertificate({});
    return Promise.resolve({ sendFrame: () => setImmediate(frame).then(onFrame) });
  };
  const trader = createTrader({ seeds: ["behind:1", "down:1"], openTransport, timeoutMs: 1000 });
  await assert.rejects(trader.connect(), /finalized height is 7/);
});

test("C96: a TWAP returns its fills once the trader has closed", async () => {
  const trader = createTrader();
  const { placeOrder } = trader;
  trader.placeOrder = ({ clientOrderId }) => {
    trader.placeOrder = placeOrder;
    setTimeout(() => trader.close());
    const events = [{ kind: "fill", clientOrderId, size: 2n }];
    return { waitUntilFinal: () => Promise.resolve({ state: "saved", events }) };
  };
  const options = { market: 0, side: "buy", size: 6n, sliceCount: 3, intervalMs: 50, firstClientOrderId: 1n };
  assert.equal((await runTwap(trader, options)).filledSize, 2n);
});

test("X88: a conditional action waits for the outcome of a predecessor that the chain may have forgotten", async () => {
  const stream = new ActionStream();
  const head = { height: 100n, computeExpiry: () => ({ height: head.height + 40n, timeMs: 0n }) };
  const verifier = { chainId: new Uint8Array(32), genesis: { blockIntervalMs: 50, proofIterationCount: 0 } };
  const bundles = [];
  const queue = new BundleQueue(new BundleSigner({ verifier, signer }, { head }, stream), stream, {
    getNextPacketTimeMs: () => 0,
    countPendingOrders: () => 0,
    sendBundles: (sent) => bundles.push(...sent),
  });
  const submitAction = async (requiresPredecessor) => {
    const batch = encodeBatch([{ kind: "cancelAll", market: 0, scope: "all" }], false);
    const orders = [new Order(() => "")];
    queue.addSubmission({ batch, orders, requiresPredecessor, expiryBlocks: 40, deadlineMs: Infinity });
    await setImmediate();
  };
  await submitAction(false);
  head.height = 110n;
  await submitAction(true);
  assert.equal(bundles[1].expiryHeight, 141n);
  head.height = 200n;
  await submitAction(true);
  assert.equal(bundles.length, 2);
  bundles[1].orders[0].order.setFinal({ state: "saved" });
  queue.scheduleSigning();
  await setImmediate();
  assert.equal(bundles[2].expiryHeight, 240n);
});
