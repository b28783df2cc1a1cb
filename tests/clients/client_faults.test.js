// A TypeScript SDK trader and a gateway trader under load and seeded faults. docs/audit.md lists what is checked, and the
// environment variables that make the run longer.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import {
  deriveKeys,
  formatAccountId,
  formatUnits,
  generatePhrase,
  microUsd,
  parseKeyFile,
  readStatement,
} from "@tuvalo/sdk";

import { submitUntilSaved } from "../../sdk/typescript/test/support.js";
import { Devnet, tuvaloProgram } from "../harness/devnet.js";
import { proveWithdrawal, waitForBlock } from "../harness/observations.js";
import { ActionLog } from "./action_log.js";
import { FaultInjector } from "./fault_injector.js";
import { gatewayChecks } from "./gateway_checker.js";
import { GatewayDriver } from "./gateway_driver.js";
import { plantedViolations } from "./planted_violations.js";
import { findViolations, formatHex, maxExpiryBlocks } from "./record_checker.js";
import { SdkDriver } from "./sdk_driver.js";
import { Workload } from "./workload.js";

const readSetting = (name, defaultValue) => Number(process.env[`TUVALO_FAULT_${name}`] ?? defaultValue);
const seed = readSetting("SEED", 1);
const durationMs = 1000 * readSetting("SECONDS", 0);
const actionIntervalMs = 1000 / readSetting("CLIENT_RATE", 60);
// Each trader sends this many before the first fault, so that every kind of action is in the record.
const firstActionCount = 200;

let devnet, nodes, load, injector, records;
const sdkDrivers = [];

const getHeight = () => Math.max(...sdkDrivers.map(({ trader }) => Number(trader.getStatus().height)));
const printStep = (text) => console.log(`${Date.now()} height ${getHeight()}: ${text}`);

function connectSdk(log, keys, promisePath) {
  sdkDrivers.push(new SdkDriver(log, nodes, keys, promisePath));
  return sdkDrivers.at(-1).connect();
}

/** Each account has a second client, the `monitor`. It records the chain's updates, and withdraws for the gateway. */
async function openAccounts() {
  const [sdkLog, gatewayLog] = [new ActionLog(getHeight), new ActionLog(getHeight)];
  const sdkKeys = deriveKeys(generatePhrase());
  await devnet.runCommand("deposit", 1_000_000, "--account", formatAccountId(sdkKeys.accountId));
  const { trader } = await connectSdk(sdkLog, sdkKeys, "light");
  await submitUntilSaved(() => trader.registerAccount(sdkKeys, maxExpiryBlocks));
  trader.close();
  const gateway = await new GatewayDriver(gatewayLog, devnet, trader.genesis.markets).connect();
  const gatewayKeys = parseKeyFile(await readFile(gateway.gateway.key_file, "utf8"));
  const sdk = await connectSdk(sdkLog, sdkKeys, seed % 4 === 0 ? "light" : "direct");
  return {
    sdk: { keys: sdkKeys, driver: sdk, monitor: await connectSdk(sdkLog, sdkKeys, "light") },
    gateway: { keys: gatewayKeys, driver: gateway, monitor: await connectSdk(gatewayLog, gatewayKeys, "light") },
  };
}

/** Sends without waiting for answers while `isRunning(actionCount)`, and returns once every action has its answer. */
async function sendActions({ driver, monitor }, workload, isRunning) {
  const tasks = [];
  let { markets } = await monitor.trader.readMarkets();
  for (let actionCount = 0; isRunning(actionCount); await sleep(actionIntervalMs)) {
    const action = workload.generateAction(markets);
    const sdk = driver instanceof SdkDriver ? driver : monitor;
    tasks.push((action.kind === "withdraw" ? sdk : driver).sendAction(action));
    if (++actionCount % 30 !== 0) continue;
    tasks.push(
      sdk.recordSnapshot(),
      monitor.trader.readMarkets().then((snapshot) => ({ markets } = snapshot)),
    );
  }
  await Promise.all(tasks);
}

async function completeRecord({ keys, driver, monitor }, blockTimesMs) {
  const [observer] = nodes.observers;
  const sdk = driver instanceof SdkDriver ? driver : monitor;
  await sdk.waitForAllUpdates();
  await monitor.waitForAllUpdates();
  const chainUpdates = [...monitor.updates];
  for (let height = blockTimesMs.length; height <= chainUpdates.at(-1).height; ++height) {
    blockTimesMs[height] = (await waitForBlock(observer, height)).time_ms;
  }
  const source = { chainId: nodes.chain_id, observerUrl: observer.http_url };
  return {
    actions: driver.log.actions,
    updates: sdk.updates.slice(0, chainUpdates.length),
    snapshots: sdk.snapshots,
    chainUpdates,
    blockTimesMs,
    markets: monitor.trader.genesis.markets,
    statement: await readStatement({ ...source, viewerKey: keys.viewerKey, provesCompleteness: true }),
    views: await driver.readViews?.(),
  };
}

before(async () => {
  const size = ["--traders", 100, "--markets", 2, "--proof-profile", "none"];
  devnet = await Devnet.start(...size, "--epoch-blocks", 80, "--snapshot-blocks", 50);
  nodes = await devnet.readNodes();
  const accounts = await openAccounts();
  const loadOptions = [`--rate=${readSetting("RATE", 500)}`, `--seed=${seed}`, "--duration=86400", "--connections=4"];
  load = promisify(execFile)(tuvaloProgram, ["load", "--devnet", devnet.directory, ...loadOptions], {
    maxBuffer: 2 ** 28,
  });
  await Promise.race([once(load.child.stdout, "data"), load]);

  const senders = Object.entries(accounts).map(([name, account]) => [account, new Workload(`${seed}/${name}`)]);
  const sendWhile = (isRunning) => Promise.all(senders.map((sender) => sendActions(...sender, isRunning)));
  await sendWhile((actionCount) => actionCount < firstActionCount);
  injector = new FaultInjector(seed, devnet, accounts.sdk.driver, accounts.gateway.driver, printStep);
  let isInjecting = true;
  const injectFaults = async (endTimeMs) => {
    do await injector.runCycle();
    while (Date.now() < endTimeMs);
  };
  await Promise.all([
    sendWhile(() => isInjecting),
    injectFaults(Date.now() + durationMs).finally(() => (isInjecting = false)),
  ]);

  load.child.kill("SIGINT");
  await load;
  // By then every action whose answer was lost has expired, and every dead-man switch has fired.
  await waitForBlock(nodes.observers[0], getHeight() + maxExpiryBlocks + 20);
  const blockTimesMs = [];
  records = {
    sdk: await completeRecord(accounts.sdk, blockTimesMs),
    gateway: await completeRecord(accounts.gateway, blockTimesMs),
  };
});

after(async () => {
  load?.child.kill("SIGKILL");
  injector?.resumeValidators();
  for (const { trader } of sdkDrivers) trader.close();
  await devnet.stop();
});

const checkRecord = (record) => findViolations(record, record.views ? gatewayChecks : []);

for (const name of ["sdk", "gateway"]) {
  test(`the ${name} trader was told the truth`, (context) => {
    const counts = {};
    for (const { kind, answer, final, reply } of records[name].actions) {
      const label = (final?.state ?? reply.stage) === "dropped" ? "dropped" : answer;
      counts[kind] = { ...counts[kind], [label]: (counts[kind]?.[label] ?? 0) + 1 };
    }
    const { statement, views } = records[name];
    const recoveredOrderCount = views?.orders.filter(({ submitTimeUs }) => submitTimeUs === null).length;
    context.diagnostic(
      JSON.stringify({ ...counts, statementEntryCount: statement.entries.length, recoveredOrderCount }),
    );
    const violations = checkRecord(records[name]);
    assert.ok(violations.length === 0, `${violations.length} violations:\n${violations.slice(0, 10).join("\n")}`);
  });

  test(`the observer proves each withdrawal of the ${name} trader`, async () => {
    for (const { height, withdrawals } of records[name].chainUpdates) {
      for (const { id, amount, destination } of withdrawals) {
        const texts = { id: formatHex(id), amount: formatUnits(amount, microUsd), destination: formatHex(destination) };
        await proveWithdrawal(devnet, nodes.observers[0], { ...texts, height });
      }
    }
  });
}

test("each planted violation is found", () => {
  for (const [name, promise, plantViolation] of plantedViolations) {
    const record = structuredClone(records[name]);
    plantViolation(record);
    const isFound = checkRecord(record).some((violation) => violation.startsWith(promise));
    assert.ok(isFound, `expected a violation of "${promise}" in the ${name} record after ${plantViolation}`);
  }
});
