// Quotes one bid and one ask around the oracle price, prints its fills, and cancels its quotes on Ctrl-C.
// Usage: node market-maker.js CHAIN_ID HOST:PORT KEY_FILE MARKET SIZE
import { readFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { formatUnits, parseKeyFile, parseUnits, Trader } from "@tuvalo/sdk";

const halfSpreadBps = 5n;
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

trader.on("status", ({ state, height }) => console.log(`${state} at height ${height}`));
trader.on("update", ({ events }) => {
  for (const fill of events.filter((event) => event.kind === "fill" && event.market === market)) {
    position = fill.positionSize;
    console.log(`filled: ${fill.side} ${formatUnits(fill.size, lot)} at ${formatUnits(fill.price, tick)}`);
  }
});

// Actions execute in the order submitted, so none needs to wait for the one before.
async function replaceQuotes() {
  const { oraclePrice, state, isMarkStale } = (await trader.readMarkets()).markets[market];
  if (state !== "trading") throw new Error(`${marketName} is ${state}`);
  if (isMarkStale) throw new Error(`${marketName} has no fresh oracle price`);
  const offset = (oraclePrice * halfSpreadBps) / 10_000n + 1n;
  // If this program dies, the chain cancels its quotes. The default scope keeps the position's stop-loss.
  trader.submitOperation({ kind: "setDeadManSwitch", market, timeoutMs: 5000 });
  trader.submitOperation({ kind: "cancelAll", market, scope: "resting" });
  const placeQuote = (side, price) =>
    trader.placeOrder({ clientOrderId: ++clientOrderId, market, side, price, size, timeInForce: "post_only" });
  const quotes = [];
  if (position < maxPositionQuotes * size) quotes.push(placeQuote("buy", oraclePrice - offset));
  if (position > -maxPositionQuotes * size) quotes.push(placeQuote("sell", oraclePrice + offset));
  const results = await Promise.all(quotes.map((quote) => quote.waitUntilFinal()));
  console.log(
    `quoted around ${formatUnits(oraclePrice, tick)}:`,
    ...results.map((result) => result.refusal ?? result.state),
  );
}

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
