// Money enters and leaves a devnet through the contract, as traders and operators move it.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { privateKeyToAccount } from "viem/accounts";

import { connectTrader, readKeys } from "../../sdk/typescript/test/support.js";
import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { usd } from "./bridge_testing.js";
import { BridgedDevnet, relayFee } from "./devnet_testing.js";
import { waitForReceipt } from "./evm_client.js";
import { installTestToken } from "./token_testing.js";

const disputeSeconds = 600;
const [recipient, secondRecipient] = ["ab", "cd"].map((byte) => `0x${byte.repeat(20)}`);

async function checkDepositsAwaitFinality(bridged, context) {
  const { client, contract } = bridged;
  const { account, balance } = await bridged.readTrader(0);
  const trader = await connectTrader(context, bridged.devnet, await readKeys(bridged.devnet, 0));
  const latenciesMs = [];
  await client.setIntervalMining({ interval: 0 });
  await client.setAutomine(true);
  for (let count = 1n; count <= 5n; ++count) {
    await contract.send("deposit", account, 100n * usd);
    await client.mine({ blocks: 3 });
    const head = Number(await client.getBlockNumber());
    await bridged.waitForBridges("it has the head", (status) => status.evm_block === head);
    assert.equal((await bridged.readTrader(0)).balance, balance + (count - 1n) * 100n * usd);

    const finalityTime = performance.now();
    await client.mine({ blocks: 1 });
    await waitUntil(
      "it is credited",
      async () => (await trader.readAccountSummary()).balance === balance + count * 100n * usd,
    );
    latenciesMs.push(Math.round(performance.now() - finalityTime));
  }
  await client.setAutomine(false);
  await client.setIntervalMining({ interval: 1 });
  context.diagnostic(`from finality to the trader's balance: ${latenciesMs.join(", ")} ms`);
}

async function checkRelayedWithdrawal(bridged) {
  const id = await bridged.withdraw(0, 250, recipient);
  await bridged.waitForWithdrawal(id, "in_dispute");
  assert.equal(await bridged.getTokenBalance(recipient), 0n);
  await bridged.advanceTime(disputeSeconds);
  await bridged.waitForWithdrawal(id, "paid");
  assert.equal(await bridged.getTokenBalance(recipient), 250n * usd - relayFee);

  let totalFee = 0n;
  for (const { url } of bridged.bridges)
    totalFee += await bridged.getTokenBalance((await fetchJson(`${url}/v1/status`)).relayer_address);
  assert.equal(totalFee, relayFee);
  const status = JSON.parse(
    await runTuvalo("withdrawal", "status", "--id", id, "--bridge-url", bridged.bridges[0].url),
  );
  assert.deepEqual([status.state, status.recipient, status.paid_micro_usd], ["paid", recipient, 250e6]);
}

async function checkLeftoverAllowance(bridged) {
  const { client, evm } = bridged;
  const token = await installTestToken(client, evm.token);
  const account = privateKeyToAccount(`0x${(await readFile(evm.wallet_key_file, "utf8")).match(/[0-9a-f]{64}/)[0]}`);
  await waitForReceipt(
    client,
    await client.writeContract({ ...token, account, functionName: "approve", args: [evm.contract, usd] }),
  );
  const trader = await bridged.readTrader(0);
  await runTuvalo("contract", "deposit", 5, "--account", trader.account, ...bridged.walletOptions);
  await bridged.waitForBalance(0, trader.balance + 5n * usd);
}

async function checkRefusedTransfer(bridged) {
  const { client, evm } = bridged;
  const token = await installTestToken(client, evm.token);
  await token.send("setBlocked", recipient, true);
  const previousBalance = await bridged.getTokenBalance(recipient);

  const ids = [await bridged.withdraw(0, 20, evm.contract), await bridged.withdraw(0, 30, recipient)];
  await bridged.waitForWithdrawal(ids[1], "in_dispute");
  await bridged.advanceTime(disputeSeconds);
  const url = `${bridged.bridges[0].url}/v1/withdrawals/${ids[1]}`;
  await waitUntil("the token refuses the transfer", async () => (await fetchJson(url))?.has_failed_transfer);
  await token.send("setBlocked", recipient, false);
  await bridged.waitForWithdrawal(ids[1], "paid");
  assert.equal(await bridged.getTokenBalance(recipient), previousBalance + 30n * usd - relayFee);
}

async function checkRedemptionByTrader(bridged) {
  for (const { index } of bridged.bridges) await bridged.configureBridge(index, "is_relaying", false);
  const id = await bridged.withdraw(1, 40, secondRecipient);
  const options = ["--id", id, "--bridge-url", bridged.bridges[2].url, "--timeout", 120, ...bridged.walletOptions];
  await Promise.all([
    runTuvalo("withdrawal", "redeem", ...options),
    bridged.waitForWithdrawal(id, "in_dispute").then(() => bridged.advanceTime(disputeSeconds)),
  ]);
  assert.equal(await bridged.getTokenBalance(secondRecipient), 40n * usd - relayFee);
}

async function checkRedemptionAboveLimit(bridged) {
  const limits = ["--hourly-limit", 100, "--daily-limit", 10_000];
  await (
    await bridged.signProposal("recovery", [0, 1, 2], "propose-recovery", ...limits)
  )();
  await bridged.advanceTime(3_600);
  const id = await bridged.withdraw(1, 160, secondRecipient);
  const options = ["--id", id, "--bridge-url", bridged.bridges[0].url, "--timeout", 120, ...bridged.walletOptions];
  await Promise.all([
    assert.rejects(
      runTuvalo("withdrawal", "redeem", ...options),
      /100000000 micro-USD are paid, and the contract's limits/,
    ),
    bridged.waitForWithdrawal(id, "in_dispute").then(() => bridged.advanceTime(disputeSeconds)),
  ]);
  await bridged.advanceTime(3_600);
  await runTuvalo("withdrawal", "redeem", ...options);
  assert.equal(await bridged.getTokenBalance(secondRecipient), 200n * usd - 2n * relayFee);
}

async function checkDeploymentOptions(bridged) {
  const { config_file: path } = bridged.bridges[0];
  await writeFile(`${path}.new`, (await readFile(path, "utf8")).replace(/^contract = .*$/m, 'contract = ""'));
  const files = ["--config", `${path}.new`, "--bytecode", `${process.env.TUVALO_CONTRACTS_DIRECTORY}/TuvaloBridge.hex`];
  const amounts = ["--hourly-limit", 1, "--daily-limit", 1, "--relay-fee", 1, "--first-deposit-id", 0];
  const deploy = (...options) =>
    runTuvalo("contract", "deploy", ...files, ...amounts, "--token", bridged.evm.token, ...options);
  await assert.rejects(deploy(), /--first-deposit-id is 0, expected more than/);
  await assert.rejects(deploy("--lock-stake-bps", 5_000), /expected 1 to 3333/);
  await assert.rejects(deploy("--dispute-seconds", 0), /expected at least 1/);
}

test("a bridged devnet", async (context) => {
  const bridged = await BridgedDevnet.start(context, "--dispute-seconds", disputeSeconds, "--handover-seconds", 1_000);
  await context.test("credits a deposit once it is final", (inner) => checkDepositsAwaitFinality(bridged, inner));
  await context.test("pays a withdrawal after the dispute period, less the relayer's fee", async () => {
    const { balance } = await bridged.readTrader(1);
    await Promise.all([checkRelayedWithdrawal(bridged), bridged.devnet.runCommand("deposit", 30, "--trader", 1)]);
    await bridged.waitForBalance(1, balance + 30n * usd);
  });
  await context.test("refuses to deploy a contract that reuses deposit ids", () => checkDeploymentOptions(bridged));
  await context.test("resets a leftover allowance before a deposit", () => checkLeftoverAllowance(bridged));
  await context.test("retries a transfer once the token accepts it", () => checkRefusedTransfer(bridged));
  await context.test("lets a trader redeem a withdrawal that nobody relays", () => checkRedemptionByTrader(bridged));
  await context.test("pays a withdrawal above the limit in parts", () => checkRedemptionAboveLimit(bridged));
});
