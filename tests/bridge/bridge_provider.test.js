// The bridges credit, pay and lock rightly behind a provider that forks, prunes and refuses. The dispute period is long,
// and the test moves the EVM chain's clock, so no result depends on the host's speed.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { parseGwei, toFunctionSelector, toHex } from "viem";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { makeCheckpoint, makeWithdrawal, usd } from "./bridge_testing.js";
import { BridgedDevnet, relayFee } from "./devnet_testing.js";
import { Backend, Provider } from "./provider_testing.js";
import { makeThiefClient, stealKeys, thiefOptions } from "./theft_testing.js";

const disputeSeconds = 3_600;
const recipient = `0x${"ab".repeat(20)}`;
const storedBlockOffset = 57; // of the final block's number in the file `history`

const fetchHead = async ({ client }) => Number(await client.getBlockNumber());

async function checkOrphanedDeposit(bridged, provider) {
  const { client, contract, evm } = bridged;
  const traders = [await bridged.readTrader(0), await bridged.readTrader(1)];
  await client.setIntervalMining({ interval: 0 });
  await client.setAutomine(true);
  const id = await client.snapshot();
  await contract.send("deposit", traders[0].account, 100n * usd);
  const stalled = await Backend.stall(evm.url);
  let staleReplyCount = 0;
  provider.chooseBackend = ({ method }) =>
    method === "eth_getLogs" && ++staleReplyCount ? stalled : provider.backends[0];
  await client.revert({ id });
  await contract.send("deposit", traders[1].account, 100n * usd);
  await client.setAutomine(false);
  await client.mine({ blocks: 8 });
  await client.setIntervalMining({ interval: 1 });
  staleReplyCount = 0;
  await waitUntil("the stalled backend has answered each bridge often", () => staleReplyCount > 100);
  provider.chooseBackend = () => provider.backends[0];
  await bridged.waitForBalance(1, traders[1].balance + 100n * usd);
  assert.equal((await bridged.readTrader(0)).balance, traders[0].balance);
}

async function checkAlreadyKnown(bridged, provider) {
  const { account, balance } = await bridged.readTrader(0);
  provider.isSendingTwice = true;
  await runTuvalo("contract", "deposit", 500, "--account", account, ...bridged.walletOptions.with(1, provider.url));
  provider.isSendingTwice = false;
  await bridged.waitForBalance(0, balance + 500n * usd);
}

async function checkPrunedLogs(bridged, provider) {
  const firstRetainedBlock = await fetchHead(bridged);
  for (const { index } of bridged.bridges) {
    const path = join(bridged.devnet.directory, `bridge-${index}/data/history`);
    const readStoredBlock = async () => (await readFile(path)).readBigUInt64LE(storedBlockOffset);
    await waitUntil(
      `bridge ${index} has stored those blocks`,
      async () => (await readStoredBlock()) >= firstRetainedBlock,
    );
  }
  provider.backends[0] = new Backend(bridged.evm.url, { getFirstRetainedBlock: () => firstRetainedBlock });
  await bridged.restartBridges(bridged.bridges);
  const { account, balance } = await bridged.readTrader(0);
  await bridged.contract.send("deposit", account, 5n * usd);
  await bridged.waitForBalance(0, balance + 5n * usd);
  provider.backends[0] = new Backend(bridged.evm.url);
}

async function checkFeeCap(bridged, provider) {
  const recipients = [1, 2, 3, 4, 5, 6, 7, 8].map((number) => toHex(0xabc000 + number, { size: 20 }));
  let id;
  for (const address of recipients) id = await bridged.withdraw(0, 20, address);
  await bridged.waitForWithdrawal(id, "in_dispute");
  const feeCapWei = provider.feeCapWei;
  provider.feeCapWei = 400_000n * parseGwei("1");
  await bridged.advanceTime(disputeSeconds);
  await bridged.waitForWithdrawal(id, "paid");
  provider.feeCapWei = feeCapWei;
  assert.ok(provider.refusalCounts.feeCap > 0);
  for (const address of recipients) assert.equal(await bridged.getTokenBalance(address), 20n * usd - relayFee);
}

/** While the EVM chain's clock stands, the last checkpoint stays new, as it does under a stream of short ones. */
async function checkRecentCheckpoint(bridged) {
  await bridged.client.setBlockTimestampInterval({ interval: 0 });
  for (const amountUsd of [10, 20])
    await bridged.waitForWithdrawal(await bridged.withdraw(1, amountUsd, recipient), "in_dispute");
  await bridged.client.removeBlockTimestampInterval();
}

/** The checkpoint's transactions reach max_fee_gwei, and stay in the pool. */
async function checkStuckTransactions(bridged, provider) {
  await bridged.configureBridges({ max_fee_gwei: 2, resend_interval_ms: 100 });
  provider.minPriorityFeeWei = parseGwei("3");
  provider.pool.clear();
  const id = await bridged.withdraw(0, 50, recipient);
  await waitUntil("no bridge can raise its fees", () => {
    const stuck = [...provider.pool.values()].filter(({ maxFeePerGas }) => maxFeePerGas * 11n > parseGwei("20"));
    return stuck.length === bridged.bridges.length;
  });
  const forged = makeCheckpoint([makeWithdrawal(0, 1_000n * usd)]);
  await makeThiefClient(bridged).submitCheckpoint(await stealKeys(bridged), forged, thiefOptions);
  await waitUntil("it is locked", () => bridged.contract.read("isLocked"));
  provider.minPriorityFeeWei = 0n;
  provider.pool.clear();
  await bridged.configureBridges({ max_fee_gwei: 500, resend_interval_ms: 3_000 });
  await bridged.recover("recovery");
  await bridged.advanceTimeUntil(
    "it is paid",
    async () => (await fetchJson(`${bridged.bridges[0].url}/v1/withdrawals/${id}`))?.state === "paid",
  );
}

/** The command and bridge 0 use one EVM key. */
async function checkOperatorsLock(bridged, provider) {
  const { client, contract } = bridged;
  const submit = await bridged.signProposal("lock", [0, 1], "propose-lock");
  const selector = toFunctionSelector(contract.abi.find(({ name }) => name === "lock"));
  const hasPendingLock = () => [...provider.pool.values()].some(({ data }) => data.startsWith(selector));
  await client.setIntervalMining({ interval: 0 });
  provider.pool.clear();
  const submission = submit();
  await waitUntil("the lock is pending", hasPendingLock);
  provider.refusalCounts.underpriced = 0;
  await bridged.withdraw(0, 50, recipient);
  await waitUntil(
    "bridge 0 has tried to replace it",
    () => provider.refusalCounts.underpriced >= 4 || !hasPendingLock(),
  );
  await client.setIntervalMining({ interval: 1 });
  assert.ok(hasPendingLock());
  await submission;
  assert.equal(await contract.read("isLocked"), true);
}

test("behind a provider, the bridges", async (context) => {
  const bridged = await BridgedDevnet.start(context, "--dispute-seconds", disputeSeconds, "--handover-seconds", 1e6);
  const provider = await Provider.start(context, bridged.evm.url);
  await bridged.configureBridges({ rpc_url: `"${provider.url}"` });
  const scenarios = {
    "credit no deposit of an orphaned block": checkOrphanedDeposit,
    'take "already known" for no refusal': checkAlreadyKnown,
    "restart on a node that has pruned the first logs": checkPrunedLogs,
    "pay in smaller batches under a node's fee cap": checkFeeCap,
    "checkpoint a withdrawal however new the last checkpoint is": checkRecentCheckpoint,
    "lock although their transactions are stuck at the fee limit": checkStuckTransactions,
    "do not replace an operator's lock": checkOperatorsLock,
  };
  for (const [name, runScenario] of Object.entries(scenarios))
    await context.test(name, () => runScenario(bridged, provider));
});
