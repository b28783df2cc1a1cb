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

const [chainId, seed, keyFiles, ...marketArguments] = process.argv.slice(2);
if (marketArguments.length === 0 || marketArguments.length % 2 !== 0)
  throw new Error("usage: market-maker.js CHAIN_ID HOST:PORT KEY_FILE[,KEY_FILE...] MARKET SIZE [MARKET SIZE...]");
let clientOrderId = BigInt(Date.now()) * 1000n;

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
    trader.submitOperation({ kind: "setDeadManSwitch", market, timeoutMs: 5000 });
    if (this.protectionTimeMs <= Date.now()) {
      const limits = { windowMs: protectionWindowMs, maxSize: maxFilledQuotes * size, maxFillCount: 0 };
      const { refusal } = await trader
        .submitOperation({ kind: "setMakerProtection", market, ...limits })
        .waitUntilFinal();
      if (refusal) throw new Error(`the protection of ${name} was refused: ${refusal}`);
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
    return this.trader.submitOperation({ kind: "cancelAll", market: this.market, scope: "resting" }, 40);
  }

  async stop() {
    const { trader, market } = this;
    const { state } = await this.cancelQuotes().waitUntilFinal();
    console.log(`cancel-all in ${this.parameters.name}: ${state}`);
    // If the cancel failed, the switch must still fire. Otherwise it and the protection would affect the owner's next orders.
    if (state !== "saved") return;
    const disarm = { kind: "setDeadManSwitch", market, timeoutMs: 0 };
    const unprotect = { kind: "setMakerProtection", market, windowMs: 0, maxSize: 0n, maxFillCount: 0 };
    const [handle] = trader.submitBatch([disarm, unprotect], 40);
    console.log(`removing the dead-man switch and the protection: ${(await handle.waitUntilFinal()).state}`);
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

// Actions execute in the order submitted, so the first ladder need not wait for the removal of an earlier run's quotes.
for (const quoter of quoters) quoter.cancelQuotes();
let isRunning = true;
process.once("SIGINT", () => (isRunning = false));
const printError = (error) => console.error(error.message);
while (isRunning) {
  const snapshot = await traders[0].readMarkets().catch(printError);
  if (snapshot)
    await Promise.all(quoters.map((quoter) => quoter.updateQuotes(snapshot.markets[quoter.market]).catch(printError)));
  await sleep(checkIntervalMs);
}
await Promise.all(quoters.map((quoter) => quoter.stop()));
for (const trader of traders) trader.close();
