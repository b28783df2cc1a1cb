// Each deposit is credited once and each withdrawal paid once, whatever fails, and the contract covers what is owed.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { dirname, join } from "node:path";
import { test } from "node:test";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { fetchJson, runAsOperator } from "../harness/observations.js";
import { usd } from "./bridge_testing.js";
import { BridgedDevnet, relayFee } from "./devnet_testing.js";
import { startFaultyRpc } from "./faulty_rpc_testing.js";

const disputeSeconds = 600;
const handoverSeconds = 5_000;
const finalityBlockCount = 4;
const recipient = `0x${"ab".repeat(20)}`;

/** Moves money for trader 0, and tracks what each side must then hold. */
class Ledger {
  static async create(bridged) {
    const { account, balance } = await bridged.readTrader(0);
    const ledger = Object.assign(new Ledger(), { bridged, account, balance, receivedAmount: 0n });
    ledger.surplus = await ledger.computeSurplus();
    assert(ledger.surplus >= 0n);
    return ledger;
  }

  /** The contract's balance less all traders' and operators' funds. No trade or slashing moves any. */
  async computeSurplus() {
    const { bridged } = this;
    const { totals_micro_usd: totals } = await waitUntil("it answers", () =>
      fetchJson(`${bridged.validators[0].http_url}/v1/staking`),
    );
    const traders = await Promise.all([0, 1].map((index) => bridged.readTrader(index)));
    const owed =
      traders[0].balance + traders[1].balance + BigInt(totals.genesis_stake + totals.deposited - totals.withdrawn);
    return (await bridged.getTokenBalance()) - owed;
  }

  async deposit(amount) {
    await this.bridged.contract.send("deposit", this.account, amount);
    this.balance += amount;
  }

  withdraw(amountUsd) {
    this.balance -= BigInt(amountUsd) * usd;
    this.receivedAmount += BigInt(amountUsd) * usd - relayFee;
    return this.bridged.withdraw(0, amountUsd, recipient);
  }

  async waitForPayment(id) {
    await this.bridged.waitForWithdrawal(id, "in_dispute");
    await this.bridged.advanceTime(disputeSeconds);
    await this.bridged.waitForWithdrawal(id, "paid");
  }

  async checkSettled() {
    await this.bridged.client.mine({ blocks: finalityBlockCount });
    await this.bridged.waitForBalance(0, this.balance);
    assert.equal(await this.bridged.getTokenBalance(recipient), this.receivedAmount);
    assert.equal(await this.computeSurplus(), this.surplus);
    await this.bridged.waitForBridges("it is healthy", (status) => {
      assert.deepEqual([status.alarm, status.is_locked], [null, false]);
      return status.deficit_micro_usd === 0 && !status.problems.includes("evm");
    });
  }
}

/** Runs `action` in one block, lets every bridge see that block, and then replaces it with an empty one. */
async function runInOrphanedBlock(bridged, action) {
  const { client } = bridged;
  const id = await client.snapshot();
  await action();
  const head = Number(await client.getBlockNumber());
  await bridged.waitForBridges("it has the block", (status) => status.evm_block === head);
  await client.revert({ id });
  await client.mine({ blocks: 1 });
}

async function listPendingTransactions(client) {
  return Object.values((await client.getTxpoolContent()).pending).flatMap(Object.values);
}

async function checkReorganizations(bridged, ledger) {
  const { client, contract } = bridged;
  const id = await ledger.withdraw(70);
  await bridged.waitForWithdrawal(id, "in_dispute");
  await client.setIntervalMining({ interval: 0 });
  await bridged.advanceTime(disputeSeconds);

  // No block takes the payment, so its sender replaces it.
  const [stuck] = await waitUntil("a payment is sent", async () => {
    const pending = await listPendingTransactions(client);
    return pending.length > 0 && pending;
  });
  await waitUntil("it is replaced at a higher fee", async () =>
    (await listPendingTransactions(client)).some(
      ({ from, nonce, maxFeePerGas }) =>
        from === stuck.from && nonce === stuck.nonce && BigInt(maxFeePerGas) > BigInt(stuck.maxFeePerGas),
    ),
  );
  await runInOrphanedBlock(bridged, async () => {
    await client.writeContract({
      ...contract,
      functionName: "deposit",
      args: [ledger.account, 999n * usd],
      gas: 200_000n,
    });
    await client.mine({ blocks: 1 });
    assert.equal(await bridged.getTokenBalance(recipient), ledger.receivedAmount);
    assert.equal((await contract.read("getSummary")).depositCount, 1n);
  });
  await client.setIntervalMining({ interval: 1 });
  await ledger.deposit(11n * usd); // It gets the orphaned deposit's id.
  await waitUntil("it is paid again", async () => (await bridged.getTokenBalance(recipient)) > 0n);
}

/** The node writes its state file in place, so it is killed only while that file is whole and has the head. */
async function killEvmNode(bridged) {
  const head = Number(await bridged.client.getBlockNumber());
  const path = join(bridged.devnet.directory, "evm/state.json");
  const readSavedHead = async () => JSON.parse(await readFile(path, "utf8")).best_block_number;
  const hasHead = async () => (await readSavedHead().catch(() => -1)) >= head;
  await waitUntil("the EVM node is stopped with a whole state file", async () => {
    if (!(await hasHead())) return false;
    process.kill(bridged.evm.pid, "SIGSTOP");
    const isWhole = await hasHead();
    process.kill(bridged.evm.pid, isWhole ? "SIGKILL" : "SIGCONT");
    return isWhole;
  });
}

async function checkKills(bridged, ledger) {
  const id = await ledger.withdraw(20);
  await ledger.deposit(300n * usd);
  await killEvmNode(bridged);
  for (const { pid } of [...bridged.bridges, ...bridged.validators.slice(2)]) process.kill(pid, "SIGKILL");
  const path = join(bridged.devnet.directory, "bridge-3/data/withdrawals");
  await writeFile(path, Buffer.alloc((await readFile(path)).length + 5, 1));
  await bridged.restart();
  await ledger.waitForPayment(id);
  await bridged.waitForWithdrawal(id, "paid", bridged.bridges[3]);
}

async function checkOmittedLogs(bridged, ledger, rpc) {
  rpc.isOmittingLogs = true;
  await ledger.deposit(5n * usd);
  await bridged.client.mine({ blocks: finalityBlockCount });
  await waitUntil("the deposit's log is omitted", () => rpc.omittedLogCount > 0);
  await bridged.waitForBridges("it notices", (status) => status.problems.includes("evm"), bridged.bridges.slice(2));
  rpc.isOmittingLogs = false;
}

async function checkSetChange(bridged, ledger) {
  const { devnet } = bridged;
  const fetchOperator = async () =>
    (await fetchJson(`${bridged.validators[0].http_url}/v1/staking`)).operators.find(({ index }) => index === 3);
  const { operator_id: operatorId } = await fetchOperator();
  await runTuvalo("contract", "deposit", 400, "--operator", "--account", operatorId, ...bridged.walletOptions);
  await bridged.client.mine({ blocks: finalityBlockCount });
  await waitUntil("the operator is credited", async () => (await fetchOperator()).balance_micro_usd === 400e6);

  await runAsOperator(devnet, 3, "stake", "unbond", "--amount", 500);
  await bridged.waitForBridges("the new set signs", (status) => status.signing_epoch > status.governing_epoch);
  const id = await ledger.withdraw(30);
  await ledger.waitForPayment(id);
  const { epoch } = await fetchJson(`${bridged.validators[0].http_url}/v1/staking`);
  await waitUntil(
    "an epoch starts",
    async () => (await fetchJson(`${bridged.validators[0].http_url}/v1/staking`)).epoch > epoch,
  );
  assert.equal((await fetchOperator()).unbonding[0].release_height, null);

  await bridged.advanceTime(handoverSeconds);
  await bridged.waitForBridges("the new set governs", (status) => status.governing_epoch === status.chain_set_epoch);
  await bridged.client.mine({ blocks: finalityBlockCount });
  await waitUntil("unbonding starts", async () => (await fetchOperator()).unbonding[0].release_height !== null);
}

async function checkKeyRotation(bridged, ledger) {
  const { devnet, bridges, validators } = bridged;
  const keyFile = join(devnet.directory, "validator-1/next-keys/consensus.key");
  const key = (await runTuvalo("keygen", "--dir", dirname(keyFile), "--only", "consensus")).split('"')[1];
  await devnet.runCommand("down", "--validator", 1);
  const configuration = await readFile(bridges[1].config_file, "utf8");
  await writeFile(bridges[1].config_file, `next_consensus_key_file = "${keyFile}"\n${configuration}`);
  await devnet.runCommand("start", "--validator", 1, "--set", `next_consensus_key_file=${keyFile}`);
  await waitUntil("it is healthy", () => fetchJson(`${validators[1].http_url}/v1/health`));

  // The handover then needs the old key, and the checkpoint the new one.
  process.kill(bridges[3].pid, "SIGKILL");
  await runAsOperator(devnet, 1, "stake", "update", "--consensus-key", key);
  await bridged.waitForBridges("the new set signs", (status) => status.signing_epoch > status.governing_epoch, [
    bridges[0],
  ]);
  await ledger.waitForPayment(await ledger.withdraw(15));
  await bridged.restart();
}

test("a bridged devnet keeps every amount", async (context) => {
  const periods = ["--dispute-seconds", disputeSeconds, "--handover-seconds", handoverSeconds, "--epoch-blocks", 60];
  const bridged = await BridgedDevnet.start(context, "--stakes", "2,2,2,2", ...periods);
  // A quorum needs one of these two bridges.
  const rpc = await startFaultyRpc(context, bridged.evm.url);
  for (const index of [2, 3]) await bridged.configureBridge(index, "rpc_url", `"${rpc.url}"`);
  const ledger = await Ledger.create(bridged);
  const scenarios = {
    "through a stuck transaction and a reorganization": checkReorganizations,
    "through an RPC node that omits logs": checkOmittedLogs,
    "through kills of the EVM node, all bridges and two validators, and a damaged file": checkKills,
    "through a change of the validator set": checkSetChange,
    "through a key rotation": checkKeyRotation,
  };
  for (const [name, runScenario] of Object.entries(scenarios)) {
    await context.test(name, async () => {
      await runScenario(bridged, ledger, rpc);
      await ledger.checkSettled();
    });
  }
});
