// Quotes a ladder of bids and asks around the oracle price, prints its fills, and cancels its quotes on Ctrl-C.
// Usage: node market-maker.js CHAIN_ID HOST:PORT KEY_FILE MARKET SIZE
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { formatUnits, parseKeyFile, parseUnits, Trader } from "@tuvalo/sdk";

const stepBps = 5n;
const levels = [1n, 2n, 3n];
const maxPositionQuotes = 10n;
const quoteIntervalMs = 500;

if (process.argv.length !== 7) throw new Error("usage: market-maker.js CHAIN_ID HOST:PORT KEY_FILE MARKET SIZE");
const [chainId, seed, keyFile, marketName, sizeText] = process.argv.slice(2);
const signer = parseKeyFile(await readFile(keyFile, "utf8"));
const trader = await new Trader({ chainId, seeds: [seed], signer }).connect();

const { markets } = await trader.readMarkets();
// The genesis is verified. A market listed after it is one validator's word.
const listings = markets.map(({ parameters }, index) => trader.genesis.markets[index] ?? parameters);
const market = listings.findIndex(({ name }) => name === marketName);
if (market < 0) throw new Error(`the chain has no market ${marketName}`);
const { tick, lot } = listings[market];
const size = parseUnits(sizeText, lot);
let position = (await trader.readAccountSummary()).positions.find((entry) => entry.market === market)?.size ?? 0n;
let clientOrderId = BigInt(Date.now()) * 1000n;

/** The client order ids of the quotes in the book. */
const restingIds = new Set();

trader.on("status", ({ state, height }) => console.log(`${state} at height ${height}`));
trader.on("update", ({ events }) => {
  for (const event of events) {
    if ((event.order ?? event).market !== market) continue;
    // The account's other orders, such as a stop-loss, are not post-only.
    if (event.order?.timeInForce === "post_only") restingIds.add(event.order.clientOrderId);
    if (event.kind === "orderCancelled" || event.remainingSize === 0n) restingIds.delete(event.clientOrderId);
    if (event.kind !== "fill") continue;
    position = event.positionSize;
    console.log(`filled: ${event.side} ${formatUnits(event.size, lot)} at ${formatUnits(event.price, tick)}`);
  }
});

function makeLadder(oraclePrice) {
  const step = (oraclePrice * stepBps) / 10_000n + 1n;
  const makeQuote = (side, price) => {
    return { kind: "placeOrder", clientOrderId: ++clientOrderId, market, side, price, size, timeInForce: "post_only" };
  };
  const quotes = [];
  for (const level of levels) {
    if (position + level * size <= maxPositionQuotes * size) quotes.push(makeQuote("buy", oraclePrice - level * step));
    if (position - level * size >= -maxPositionQuotes * size)
      quotes.push(makeQuote("sell", oraclePrice + level * step));
  }
  return quotes;
}

async function replaceQuotes() {
  const { oraclePrice, state, isMarkStale } = (await trader.readMarkets()).markets[market];
  if (state !== "trading") throw new Error(`${marketName} is ${state}`);
  if (isMarkStale) throw new Error(`${marketName} has no fresh oracle price`);
  // If this program dies, the chain cancels its quotes. The default scope keeps the position's stop-loss.
  trader.submitOperation({ kind: "setDeadManSwitch", market, timeoutMs: 5000 });
  const cancels = [...restingIds].map((clientOrderId) => ({ kind: "cancelOrder", clientOrderId, market }));
  // The cancels always stand. The new ladder is placed whole, or not at all if an old quote has filled meanwhile.
  const handles = trader.submitBatch([...cancels, ...makeLadder(oraclePrice)], { isAtomic: true });
  const results = await Promise.all(handles.map((handle) => handle.waitUntilFinal()));
  console.log(
    `quoted around ${formatUnits(oraclePrice, tick)}:`,
    ...results.slice(cancels.length).map((result) => result.refusal ?? result.state),
  );
}

// Actions execute in the order submitted, so the first ladder need not wait for the removal of an earlier run's quotes.
trader.submitOperation({ kind: "cancelAll", market, scope: "resting" }, 40);
let isRunning = true;
process.once("SIGINT", () => (isRunning = false));
while (isRunning) {
  await replaceQuotes().catch((error) => console.error(error.message));
  await sleep(quoteIntervalMs);
}
const { state } = await trader.submitOperation({ kind: "cancelAll", market, scope: "resting" }, 40).waitUntilFinal();
console.log(`cancel-all: ${state}`);
// An armed switch would cancel the orders that the owner places next. If the cancel failed, it must still fire.
if (state === "saved") {
  const disarm = trader.submitOperation({ kind: "setDeadManSwitch", market, timeoutMs: 0 }, 40);
  console.log(`disarming the dead-man switch: ${(await disarm.waitUntilFinal()).state}`);
}
trader.close();
