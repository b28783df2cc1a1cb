// Measures the SDK on a new devnet, for single orders and for bursts, and prints one JSON line for each measurement.
// Usage: node sdk/typescript/bench/latency.js [--paths light,direct] [--burst 10000] [--repeats 3]
//        [--validators 4]
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { Devnet } from "../../../tests/harness/devnet.js";
import { allocateClientOrderId, connectTrader, makeOrder, readKeys, timeoutMs } from "../test/support.js";

const { values: options } = parseArgs({
  options: {
    paths: { type: "string", default: "light,direct" },
    burst: { type: "string", default: "10000" },
    repeats: { type: "string", default: "3" },
    validators: { type: "string", default: "4" },
  },
});
const singleOrderCount = 300;
const singleOrderIntervalMs = 13;

/** An order that never reaches a stage has an infinite latency, which prints as null. */
async function measureOrder(trader, order, startMs) {
  const handle = trader.placeOrder({ ...order, clientOrderId: allocateClientOrderId() });
  const answer = await handle.waitForPreconfirmation(timeoutMs);
  const preconfirmationMs = ["preconfirmed", "saved"].includes(answer.state) ? performance.now() - startMs : Infinity;
  const final = await handle.waitUntilFinal(timeoutMs);
  const isExecuted = final.state === "saved" && final.refusal === undefined;
  return { preconfirmationMs, finalityMs: isExecuted ? performance.now() - startMs : Infinity };
}

function computePercentiles(values) {
  const sorted = Float64Array.from(values).sort();
  const getPercentile = (fraction) => Number(sorted[Math.ceil(fraction * sorted.length) - 1].toFixed(1));
  return { p50: getPercentile(0.5), p99: getPercentile(0.99) };
}

async function printMeasurement(label, startOrders) {
  const startMs = performance.now();
  const startUsage = process.cpuUsage();
  const loopDelay = monitorEventLoopDelay();
  loopDelay.enable();
  const samples = await Promise.all(await startOrders(startMs));
  loopDelay.disable();
  const { user, system } = process.cpuUsage(startUsage);
  const executedCount = samples.filter(({ finalityMs }) => finalityMs < Infinity).length;
  const report = {
    ...label,
    sent: samples.length,
    executed: executedCount,
    executed_per_second: Math.round((1000 * executedCount) / (performance.now() - startMs)),
    preconfirmation_ms: computePercentiles(samples.map((sample) => sample.preconfirmationMs)),
    finality_ms: computePercentiles(samples.map((sample) => sample.finalityMs)),
    max_event_loop_delay_ms: Math.round(loopDelay.max / 1e6),
    cpu_us_per_order: Math.round((user + system) / samples.length),
  };
  console.log(JSON.stringify(report));
}

async function measureTrader(trader, label) {
  const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
  await printMeasurement({ load: "single", ...label }, async (startMs) => {
    const samples = [];
    for (let index = 0; index < singleOrderCount; ++index) {
      const intendedMs = startMs + index * singleOrderIntervalMs;
      await sleep(intendedMs - performance.now());
      samples.push(measureOrder(trader, order, Math.min(intendedMs, performance.now())));
    }
    return samples;
  });
  for (let repeat = 0; repeat < Number(options.repeats); ++repeat) {
    await printMeasurement({ load: "burst", ...label }, (startMs) =>
      Array.from({ length: Number(options.burst) }, () => measureOrder(trader, order, startMs)),
    );
  }
  for (const failure of trader.failures) console.error(`left a validator: ${failure.message}`);
}

const size = ["--validators", options.validators, "--observers", 0, "--traders", 1, "--markets", 1];
const devnet = await Devnet.start(...size, "--proof-profile", "none");
try {
  for (const promisePath of options.paths.split(",")) {
    const trader = await connectTrader({ after() {} }, devnet, await readKeys(devnet, 0), { promisePath });
    await measureTrader(trader, { path: promisePath }).finally(() => trader.close());
  }
} finally {
  await devnet.stop();
}
