// Quotes ladders that are pegged to the oracle and limited by maker protection, prints its fills, and cancels its quotes
// on Ctrl-C. With several key files, such as those of sub-accounts, the markets go to the accounts in turn.
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { formatUnits, parseKeyFile, parseUnits, Trader } from "@tuvalo/sdk";

const stepBps = 5n;
const levels = [1n, 2n, 3n];
/** How far the oracle may carry a quote from its first price. The ladder is replaced at half of that. */
const maxDriftBps = 100n;
const maxPositionQuotes = 10n;
const protectionWindowMs = 1000;
const maxFilledQuotes = 2n;
const pauseAfterTripMs = 5000;
const checkIntervalMs = 500;
const maxAttemptCount = 5;

const [chainId, seed, keyFiles, ...marketArguments] = process.argv.slice(2);
if (marketArguments.length === 0 || marketArguments.length % 2 !== 0)
  throw new Error("usage: market-maker.js CHAIN_ID HOST:PORT KEY_FILE[,KEY_FILE...] MARKET SIZE [MARKET SIZE...]");
let clientOrderId = BigInt(Date.now()) * 1000n;

/** Throws unless the action took effect. A saved action may have been refused. */
async function requireEffect(description, handle) {
  const { state, refusal } = await handle.waitUntilFinal();
  if (state !== "saved" || refusal) throw new Error(`${description} failed: ${refusal ?? state}`);
}

const printError = (error) => console.error(error.message);

/** Repeats the idempotent `operation` until it takes effect, and throws after `maxAttemptCount` failures. */
async function executeOperation(trader, operation) {
  const description = `${operation.kind} in market ${operation.market}`;
  for (let attempt = 1; ; ++attempt) {
    try {
      return await requireEffect(description, trader.submitOperation(operation, 40));
    } catch (error) {
      if (attempt === maxAttemptCount) throw error;
      printError(error);
    }
  }
}

/** Quotes one market from one account. */
class Quoter {
  /** The client order ids of the quotes in the book. */
  restingIds = new Set();
  /** The oracle price at which the ladder was placed. Undefined while the ladder is incomplete. */
  anchorPrice;
  /** When to set the protection, which also resets it. Infinity while it is active. */
  protectionTimeMs = 0;

  constructor(trader, market, parameters, size, position) {
    Object.assign(this, { trader, market, parameters, size, position });
    trader.on("update", ({ events }) => events.forEach((event) => this.applyEvent(event)));
  }

  applyEvent(event) {
    const { name, tick, lot } = this.parameters;
    if ((event.order ?? event).market !== this.market) return;
    // The account's other orders, such as a stop-loss, are not post-only.
    if (event.order?.timeInForce === "post_only") this.restingIds.add(event.order.clientOrderId);
    if (event.kind === "orderCancelled" && this.restingIds.delete(event.clientOrderId) && event.reason !== "requested")
      this.anchorPrice = undefined;
    if (event.kind === "makerProtection")
      this.protectionTimeMs = event.status === "active" ? Infinity : Date.now() + pauseAfterTripMs;
    if (event.status === "tripped")
      console.log(`protection tripped after ${formatUnits(event.filledSize, lot)} in ${name}`);
    if (event.kind !== "fill") return;
    if (event.remainingSize === 0n) this.restingIds.delete(event.clientOrderId);
    [this.position, this.anchorPrice] = [event.positionSize, undefined];
    console.log(
      `filled: ${event.side} ${formatUnits(event.size, lot)} at ${formatUnits(event.price, tick)} in ${name}`,
    );
  }

  makeLadder(oraclePrice) {
    const { market, size, position } = this;
    const step = (oraclePrice * stepBps) / 10_000n + 1n;
    const drift = (oraclePrice * maxDriftBps) / 10_000n;
    const quotes = [];
    for (const level of levels) {
      for (const [side, sign] of Object.entries({ buy: 1n, sell: -1n })) {
        if (sign * position + level * size > maxPositionQuotes * size) continue;
        const pegOffset = -sign * level * step;
        const terms = { market, side, size, pegOffset, price: oraclePrice + pegOffset + sign * drift };
        quotes.push({ kind: "placeOrder", clientOrderId: ++clientOrderId, timeInForce: "post_only", ...terms });
      }
    }
    return quotes;
  }

  async updateQuotes({ oraclePrice, state, isMarkStale }) {
    const { trader, market, size, anchorPrice } = this;
    const { name, tick } = this.parameters;
    if (state !== "trading") throw new Error(`${name} is ${state}`);
    if (isMarkStale) throw new Error(`${name} has no fresh oracle price`);
    // If this program dies, the chain cancels its quotes. The default scope keeps the position's stop-loss.
    const renewal = trader.submitOperation({ kind: "setDeadManSwitch", market, timeoutMs: 5000 });
    await requireEffect(`the dead-man switch of ${name}`, renewal);
    if (this.protectionTimeMs <= Date.now()) {
      const limits = { windowMs: protectionWindowMs, maxSize: maxFilledQuotes * size, maxFillCount: 0 };
      const protection = trader.submitOperation({ kind: "setMakerProtection", market, ...limits });
      await requireEffect(`the protection of ${name}`, protection);
    }
    if (this.protectionTimeMs !== Infinity) return;
    // The chain moves the quotes with the oracle, so only a fill, a cancel or a large move needs a new ladder.
    if (anchorPrice && Math.abs(Number(oraclePrice - anchorPrice)) * 20_000 < Number(anchorPrice * maxDriftBps)) return;
    const cancels = [...this.restingIds].map((clientOrderId) => ({ kind: "cancelOrder", clientOrderId, market }));
    // The cancels always stand. The new ladder is placed whole, or not at all if an old quote has filled meanwhile.
    const handles = trader.submitBatch([...cancels, ...this.makeLadder(oraclePrice)], { isAtomic: true });
    const results = await Promise.all(handles.map((handle) => handle.waitUntilFinal()));
    const outcomes = results.slice(cancels.length).map((result) => result.refusal ?? result.state);
    const isComplete = outcomes.every((outcome) => outcome === "saved") && this.restingIds.size === outcomes.length;
    this.anchorPrice = isComplete ? oraclePrice : undefined;
    console.log(`quoted ${name} around ${formatUnits(oraclePrice, tick)}:`, ...outcomes);
  }

  cancelQuotes() {
    return executeOperation(this.trader, { kind: "cancelAll", market: this.market, scope: "resting" });
  }

  async stop() {
    const { trader, market } = this;
    // If the cancel fails, the switch must still fire. Otherwise it and the protection would affect the owner's next orders.
    await this.cancelQuotes();
    console.log(`cancel-all in ${this.parameters.name}: done`);
    await executeOperation(trader, { kind: "setDeadManSwitch", market, timeoutMs: 0 });
    await executeOperation(trader, { kind: "setMakerProtection", market, windowMs: 0, maxSize: 0n, maxFillCount: 0 });
    console.log("removing the dead-man switch and the protection: done");
  }
}

async function connectTrader(keyFile) {
  const signer = parseKeyFile(await readFile(keyFile, "utf8"));
  const trader = await new Trader({ chainId, seeds: [seed], signer }).connect();
  return trader.on("status", ({ state, height }) => console.log(`${state} at height ${height}`));
}

async function createQuoter(trader, marketName, sizeText) {
  const { markets } = await trader.readMarkets();
  const market = markets.findIndex(({ parameters }) => parameters.name === marketName);
  if (market < 0) throw new Error(`the chain has no market ${marketName}`);
  const { parameters } = markets[market];
  const position = (await trader.readAccountSummary()).positions.find((entry) => entry.market === market)?.size ?? 0n;
  return new Quoter(trader, market, parameters, parseUnits(sizeText, parameters.lot), position);
}

const traders = await Promise.all(keyFiles.split(",").map(connectTrader));
const quoters = [];
while (marketArguments.length > 0)
  quoters.push(await createQuoter(traders[quoters.length % traders.length], ...marketArguments.splice(0, 2)));

// An earlier run may have left quotes, which this one's switch would keep alive.
await Promise.all(quoters.map((quoter) => quoter.cancelQuotes()));
let isRunning = true;
process.once("SIGINT", () => (isRunning = false));
while (isRunning) {
  const snapshot = await traders[0].readMarkets().catch(printError);
  if (snapshot)
    await Promise.all(quoters.map((quoter) => quoter.updateQuotes(snapshot.markets[quoter.market]).catch(printError)));
  await sleep(checkIntervalMs);
}
const failures = (await Promise.allSettled(quoters.map((quoter) => quoter.stop()))).filter(({ reason }) => reason);
for (const { reason } of failures) printError(reason);
process.exitCode = failures.length === 0 ? 0 : 1;
for (const trader of traders) trader.close();
