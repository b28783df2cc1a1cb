// Sends orders that never trade through the TypeScript SDK and a gateway, and prints what each said of them, in the
// format of `tuvalo check --answers`. Usage: node tests/audit/probe.js DEVNET_DIRECTORY SECONDS
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { parseKeyFile, Trader } from "@tuvalo/sdk";

import { Devnet } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";

const sdkTraderIndex = 0;
const gatewayTraderIndex = 1;
const gatewayStreamCount = 4;
const sendIntervalMs = 20;
const timeoutMs = 120_000;
const unknownOutcomeCodes = [-1000, -1006, -1007];

const answers = [];

// Each order has its own price, far below the mark.
function addOrder(stream, trader) {
  const order = { stream, trader, market: 0, price: 100_000 + answers.length, size: 1, answer: "unknown" };
  answers.push(order);
  return order;
}

async function connectTrader(devnet) {
  const keyPath = join(devnet.directory, `probe-${process.pid}.key`);
  await devnet.runCommand("trader-key", "--trader", sdkTraderIndex, "--output", keyPath);
  const signer = parseKeyFile(await readFile(keyPath, "utf8"));
  await rm(keyPath);
  const { chain_id: chainId, validators } = await devnet.readNodes();
  const seeds = validators.map((validator) => validator.client_address);
  return new Trader({ chainId, seeds, signer, timeoutMs }).connect();
}

async function sendThroughSdk(trader) {
  const order = addOrder("typescript-sdk", sdkTraderIndex);
  const price = BigInt(order.price);
  const { state, refusal } = await trader
    .placeOrder({ clientOrderId: price, market: 0, side: "buy", price, size: 1n, timeInForce: "ioc" })
    .waitUntilFinal(timeoutMs);
  if (state !== "unknown") order.answer = state === "saved" && !refusal ? "executed" : "not_executed";
}

async function probeSdk(trader, endTimeMs) {
  const sends = [];
  for (; Date.now() < endTimeMs; await sleep(sendIntervalMs)) sends.push(sendThroughSdk(trader));
  await Promise.all(sends);
  trader.close();
}

// Concurrent requests have no order, so a stream sends each after the answer to the one before.
async function probeGateway(gateway, stream, endTimeMs) {
  for (; Date.now() < endTimeMs; await sleep(sendIntervalMs)) {
    const order = addOrder(stream, gatewayTraderIndex);
    const terms = { symbol: "BTCUSDC", side: "BUY", type: "LIMIT", timeInForce: "IOC", newOrderRespType: "RESULT" };
    const reply = await gateway.call("POST", "/fapi/v1/order", { ...terms, price: order.price / 10, quantity: 0.001 });
    if (unknownOutcomeCodes.includes(reply.code)) continue;
    order.answer = reply.stage === "saved" ? "executed" : "not_executed";
  }
}

const [directory, seconds] = process.argv.slice(2);
if (!(Number(seconds) > 0)) throw new Error("expected the arguments DEVNET_DIRECTORY SECONDS");
const devnet = Object.assign(new Devnet(), { directory });
const trader = await connectTrader(devnet);
const gateway = new Gateway(JSON.parse(await devnet.runCommand("gateway", "--trader", gatewayTraderIndex)));
const endTimeMs = Date.now() + 1000 * seconds;
console.error("started");
await Promise.all([
  probeSdk(trader, endTimeMs),
  ...Array.from({ length: gatewayStreamCount }, (_, index) => probeGateway(gateway, `gateway-${index}`, endTimeMs)),
]);
for (const answer of answers) console.log(JSON.stringify(answer));
