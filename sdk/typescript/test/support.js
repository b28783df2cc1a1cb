// Connects SDK traders to a devnet, optionally through a transport that alters what validators send.
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { decode, encode, openTlsTransport, parseKeyFile, Trader } from "@tuvalo/sdk";

import { waitUntil } from "../../../tests/harness/devnet.js";
import { getFirstAwaited } from "../dist/action-stream.js";
import { Order } from "../dist/order.js";
import { ValidatorMessage } from "../dist/schema/messages.js";
import { SentBundle } from "../dist/sent-bundle.js";

export const timeoutMs = 120_000;
/** The longest expiry, so that an order survives a slow machine. */
export const expiryBlocks = 40;

const submitMessageIndex = 2;
/** Whether a trader's frame carries envelopes. */
export const isSubmitFrame = (frame) => frame[0] === submitMessageIndex;

export async function writeKeyFile(devnet, traderIndex) {
  const path = join(devnet.scratchDirectory, `trader-${traderIndex}.key`);
  if (!existsSync(path)) await devnet.runCommand("trader-key", "--trader", traderIndex, "--output", path);
  return path;
}

export async function readKeys(devnet, traderIndex) {
  return parseKeyFile(await readFile(await writeKeyFile(devnet, traderIndex), "utf8"));
}

/** The returned trader collects its `updates` and `failures`, and is closed when the test of `context` ends. */
export async function connectTrader(context, devnet, signer, options = {}) {
  const nodes = await devnet.readNodes();
  const seeds = nodes.validators.map((validator) => validator.client_address);
  const trader = new Trader({
    chainId: nodes.chain_id,
    seeds,
    signer,
    timeoutMs,
    queueTimeoutMs: timeoutMs,
    ...options,
  });
  context.after(() => trader.close());
  Object.assign(trader, { updates: [], failures: [] });
  trader.on("update", (update) => trader.updates.push(update));
  trader.on("validatorFailure", (error) => trader.failures.push(error));
  return trader.connect();
}

export function getAcceptedIds(trader) {
  const events = trader.updates.flatMap((update) => update.events);
  return events.filter((event) => event.kind === "orderAccepted").map((event) => event.order.clientOrderId);
}

export async function signalValidator(devnet, index, signal) {
  process.kill((await devnet.readNodes()).validators[index].pid, signal);
}

/** Calls `run` while a validator is paused or killed, and returns once every validator is healthy again. */
export async function runWithSignal(devnet, index, signal, run) {
  await signalValidator(devnet, index, signal);
  try {
    await run();
  } finally {
    await (signal === "SIGSTOP" ? signalValidator(devnet, index, "SIGCONT") : devnet.runCommand("start"));
  }
  for (const { http_url: url } of (await devnet.readNodes()).validators) {
    await waitUntil(`${url} is healthy`, async () => (await fetch(`${url}/v1/health`)).ok);
  }
}

let nextClientOrderId = 1n;

/** Returns a limit order in market 0 at the oracle price, worth about 20 USD. */
export async function makeOrder(trader, side, overrides = {}) {
  const [{ parameters, oraclePrice }] = (await trader.readMarkets()).markets;
  const size = (2n * parameters.minNotional || 20_000_000n) / (oraclePrice * parameters.tickLotValue) + 1n;
  return { clientOrderId: allocateClientOrderId(), market: 0, side, price: oraclePrice, size, ...overrides };
}

export function allocateClientOrderId() {
  return nextClientOrderId++;
}

/** Calls `submit` again after each proven drop, which a loaded machine can cause, and returns the final progress. */
export async function submitUntilSaved(submit) {
  for (;;) {
    const progress = await submit().waitUntilFinal(timeoutMs);
    if (progress.state !== "dropped") return progress;
  }
}

/**
 * Returns an `openTransport` that passes each validator message to `alterMessage(message, address)`, which returns the
 * message to deliver or nothing. Frames for which `isSent(frame)` is false never reach the validator.
 */
export function interceptMessages(alterMessage, isSent = () => true) {
  return async (options) => {
    const onFrame = (frame) => {
      const message = alterMessage(decode(ValidatorMessage, frame), options.address);
      if (message !== undefined) options.onFrame(encode(ValidatorMessage, message));
    };
    const transport = await openTlsTransport({ ...options, onFrame });
    return { ...transport, sendFrame: (frame) => isSent(frame) && transport.sendFrame(frame) };
  };
}

/** Adds an unsigned bundle with the next positions of its stream to `tracker`. `orderIds` are hexadecimal. */
export function trackBundle(tracker, orderIds, expiryHeight, { witnessDigest, namedCancelIds = [] } = {}) {
  const positions = orderIds.map(() => tracker.stream.takePosition(false));
  const signedOrders = orderIds.map((id, index) => ({
    order: Object.assign(new Order(() => ""), { id }),
    sequence: positions[index].sequence,
    isNamedCancel: namedCancelIds.includes(id),
  }));
  const bundle = new SentBundle({ witnessDigest }, signedOrders, expiryHeight, getFirstAwaited(positions[0]));
  tracker.addBundle(bundle, 0);
  const orders = signedOrders.map(({ order }) => order);
  return { bundle, orders, order: orders[0] };
}
