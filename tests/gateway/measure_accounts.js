// Measures one gateway with many accounts:
// [VALIDATOR_COUNT=4] node tests/gateway/measure_accounts.js ACCOUNT_COUNT [ORDERS_PER_SECOND] [FILLED_ORDERS_PER_ACCOUNT...]
import { readdir, readFile } from "node:fs/promises";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { Devnet, runProgram, waitUntil } from "../harness/devnet.js";
import { BID } from "./order_testing.js";
import { SharedGateway } from "./shared_gateway.js";

const [accountCount, orderRate = 500, ...filledOrderCounts] = process.argv.slice(2).map(Number);
const LOAD_SECONDS = 10;
const BATCH_SIZE = 50;
const agent = new http.Agent({ keepAlive: true });

async function mapInParallel(items, callback) {
  const results = [];
  const entries = items.entries();
  const runWorker = async () => {
    for (const [index, item] of entries) results[index] = await callback(item, index);
  };
  await Promise.all(Array.from({ length: 8 }, runWorker));
  return results;
}

async function readUsage(pid) {
  const status = await readFile(`/proc/${pid}/status`, "utf8");
  const getField = (name) => Number(status.match(new RegExp(`${name}:\\s+(\\d+)`))[1]);
  const [userTicks, systemTicks] = (await readFile(`/proc/${pid}/stat`, "utf8")).split(" ").slice(13, 15).map(Number);
  return {
    peakMemoryMb: Math.round(getField("VmHWM") / 1024),
    memoryMb: Math.round(getField("VmRSS") / 1024),
    threadCount: getField("Threads"),
    fileCount: (await readdir(`/proc/${pid}/fd`)).length,
    cpuSeconds: (userTicks + systemTicks) / 100,
  };
}

async function measurePhase(name, shared, runPhase) {
  const startTime = performance.now();
  const startCpuSeconds = name.endsWith("start") ? 0 : (await readUsage(shared.process.pid)).cpuSeconds;
  const result = await runPhase();
  const usage = await readUsage(shared.process.pid);
  usage.cpuSeconds = Number((usage.cpuSeconds - startCpuSeconds).toFixed(2));
  console.log(name, JSON.stringify({ seconds: Math.round(performance.now() - startTime) / 1000, ...usage, ...result }));
}

async function startAllAccounts(shared) {
  await shared.start();
  await waitUntil("every account is ready", () => shared.log.split(" is ready").length > accountCount);
}

function sendOrder(account) {
  const query = String(new URLSearchParams({ ...BID, price: "99000", timestamp: Date.now() }));
  const url = `${account.url}/fapi/v1/order?${query}&signature=${account.sign(query)}`;
  return new Promise((resolve, reject) => {
    const options = { method: "POST", agent, headers: { "X-MBX-APIKEY": account.api_key } };
    const onResponse = (response) => response.on("end", () => resolve(response.statusCode)).resume();
    http.request(url, options, onResponse).on("error", reject).end();
  });
}

// Open loop, timed from the intended send time. The accounts take turns, so each order finds its journal closed.
async function sendLoad(accounts) {
  const startTime = performance.now();
  const replies = [];
  for (let index = 0; index < orderRate * LOAD_SECONDS; ++index) {
    const sendTime = startTime + (index * 1000) / orderRate;
    while (performance.now() < sendTime) await sleep(1);
    const toResult = (status) => ({ status, latencyMs: performance.now() - sendTime });
    replies.push(sendOrder(accounts[index % accounts.length]).then(toResult));
  }
  const results = (await Promise.all(replies)).sort((left, right) => left.latencyMs - right.latencyMs);
  const getQuantile = (share) => Number(results[Math.floor(share * results.length)].latencyMs.toFixed(1));
  const errorCount = results.filter(({ status }) => status !== 200).length;
  return { p50Ms: getQuantile(0.5), p99Ms: getQuantile(0.99), errorCount };
}

// Each order fills against one of the neighbouring account.
async function fillOrders(shared, accounts, orderCount) {
  const errorCounts = {};
  for (let round = 0; round < orderCount / BATCH_SIZE; ++round) {
    await mapInParallel(accounts, async (account, index) => {
      const order = { ...BID, side: (index + round) % 2 ? "BUY" : "SELL", price: "100000", quantity: "0.001" };
      const batchOrders = JSON.stringify(Array(BATCH_SIZE).fill(order));
      const replies = await account.call("POST", "/fapi/v1/batchOrders", { batchOrders });
      for (const { code } of [replies].flat()) if (code) errorCounts[code] = (errorCounts[code] ?? 0) + 1;
    });
  }
  await sleep(3000);
  const tradeCount = (await accounts[0].call("GET", "/fapi/v1/userTrades", { limit: 1500 })).length;
  return { errorCounts, tradeCount, diskMb: parseInt(await runProgram("du", ["-sm", shared.getDataPath("")])) };
}

const size = ["--validators", process.env.VALIDATOR_COUNT ?? 4, "--observers", 0, "--traders", accountCount];
const devnet = await Devnet.start(...size, "--markets", 2, "--proof-profile", "none");
const shared = await SharedGateway.create(devnet);
try {
  const names = Array.from({ length: accountCount }, (_, index) => `trader-${index}`);
  await mapInParallel(names, (name, index) => shared.addTrader(name, index));
  await measurePhase("first start", shared, () => startAllAccounts(shared));
  await sleep(3000);
  await measurePhase("idle", shared, () => sleep(5000));
  const accounts = await mapInParallel(names, (name) => shared.readAccount(name));
  for (const count of filledOrderCounts)
    await measurePhase(`${count} more filled orders each`, shared, () => fillOrders(shared, accounts, count));
  await measurePhase("load", shared, () => sendLoad(accounts));
  const stopTime = performance.now();
  console.log("stop", JSON.stringify({ code: await shared.stop(), ms: Math.round(performance.now() - stopTime) }));
  await measurePhase("restart", shared, () => startAllAccounts(shared));
} finally {
  console.error(shared.log?.replace(/.* is ready\n/g, "").slice(-2000));
  if (shared.process) await shared.stop();
  await devnet.stop();
  agent.destroy();
}
