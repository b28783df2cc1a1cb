// A chain with the contract of release 0.6.0 moves its funds to this release's, by the steps of docs/bridge.md.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";

import { concat, encodeAbiParameters, parseAbiParameters } from "viem";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { usd } from "./bridge_testing.js";
import { BridgedDevnet, relayFee } from "./devnet_testing.js";
import { Contract, waitForReceipt } from "./evm_client.js";

const disputeSeconds = 3_600;
const [paidRecipient, pendingRecipient] = ["ab", "cd"].map((byte) => `0x${byte.repeat(20)}`);

/** Points the bridges and the test's wallet at `address`. */
async function useContract(bridged, address) {
  bridged.contract = new Contract(bridged.client, bridged.contract.abi, address);
  await bridged.token.send("approve", address, 10n ** 12n);
  await bridged.configureBridges({ contract: `"${address}"` });
  await bridged.waitForBridges("it reads the contract", (status) => status.contract === address);
}

/** It takes the place of the devnet's own, with exactly what the chain owes. */
async function deployOldContract(bridged) {
  const { client, contract, evm } = bridged;
  const [{ args }] = await client.getContractEvents({ ...contract, eventName: "HandoverSubmitted", fromBlock: 0n });
  const types =
    "(address, bytes32, uint64, uint32, uint32, uint16, uint64, uint64, uint64), uint32, (bytes32 consensusKey, bytes32 operatorKey, uint64 stake)[]";
  const configuration = [
    evm.token,
    `0x${bridged.chain_id}`,
    2n ** 54n,
    disputeSeconds,
    1e6,
    3_000,
    1_000n * usd,
    1_000n * usd,
    relayFee,
  ];
  const bytecode = gunzipSync(await readFile(join(import.meta.dirname, "TuvaloBridge-0.6.0.hex.gz")))
    .toString()
    .trim();
  const data = concat([
    bytecode,
    encodeAbiParameters(parseAbiParameters(types), [configuration, args.epoch, args.set]),
  ]);
  const { contractAddress } = await waitForReceipt(client, await client.sendTransaction({ data, gas: 10_000_000n }));
  const { totals_micro_usd: totals } = await fetchJson(`${bridged.validators[0].http_url}/v1/staking`);
  const traders = [await bridged.readTrader(0), await bridged.readTrader(1)];
  await bridged.token.send(
    "mint",
    contractAddress,
    BigInt(totals.genesis_stake) + traders[0].balance + traders[1].balance,
  );
  return contractAddress;
}

async function deploySuccessor(bridged) {
  const files = [
    "--config",
    bridged.bridges[0].config_file,
    "--bytecode",
    `${process.env.TUVALO_CONTRACTS_DIRECTORY}/TuvaloBridge.hex`,
  ];
  const amounts = ["--hourly-limit", 1_000, "--daily-limit", 1_000, "--relay-fee", 1, "--first-deposit-id", 2n ** 55n];
  const periods = ["--dispute-seconds", disputeSeconds, "--dispute-blocks", 8, "--lock-stake-bps", 3_000];
  const output = await runTuvalo(
    "contract",
    "deploy",
    "--successor",
    ...files,
    ...amounts,
    ...periods,
    "--token",
    bridged.evm.token,
  );
  return output.match(/^contract = "(.*)"$/m)[1];
}

test("a contract of release 0.6.0 moves its funds, and no withdrawal is lost or paid twice", async (context) => {
  const bridged = await BridgedDevnet.start(context, "--dispute-seconds", disputeSeconds, "--handover-seconds", 1e6);
  const waitForPayment = (recipient) =>
    bridged.advanceTimeUntil(`${recipient} is paid`, async () => (await bridged.getTokenBalance(recipient)) > 0n);
  await useContract(bridged, await deployOldContract(bridged));
  const oldContract = bridged.contract;
  const { account, balance } = await bridged.readTrader(0);
  await oldContract.send("deposit", account, 100n * usd);
  const paidId = await bridged.withdraw(0, 50, paidRecipient);
  await waitForPayment(paidRecipient);
  await bridged.waitForWithdrawal(await bridged.withdraw(0, 30, pendingRecipient), "in_dispute");

  const successor = await deploySuccessor(bridged);
  const proposeMove = (name, signerIndexes) =>
    bridged.signProposal(name, signerIndexes, "propose-move", "--successor", successor);
  await assert.rejects(proposeMove("early-move", []), /is not locked/);
  await (
    await bridged.signProposal("lock", [0, 1], "propose-lock")
  )();
  await assert.rejects((await proposeMove("weak-move", [0, 1]))(), /has signatures of/);
  const amount = await bridged.getTokenBalance(oldContract.address);
  const move = (await proposeMove("move", [0, 1, 2]))();
  await waitUntil("the old contract is unlocked", async () => (await oldContract.read("generation")) === 1n);
  await oldContract.send("deposit", account, 7n * usd);
  await Promise.all([move, waitForPayment(successor)]);
  assert.equal(await bridged.getTokenBalance(successor), amount - relayFee);
  assert.equal(await oldContract.read("isLocked"), true);
  await bridged.waitForBalance(0, balance + 27n * usd);

  await useContract(bridged, successor);
  const deficit = relayFee + 7n * usd;
  await bridged.waitForBridges(
    "it lacks the fee and the late deposit",
    (status) => status.is_locked && BigInt(status.deficit_micro_usd) === deficit,
  );
  await bridged.token.send("transfer", successor, deficit);
  await bridged.recover("opening");
  await bridged.waitForWithdrawal(paidId, "paid");
  await bridged.contract.send("deposit", account, 5n * usd);
  await waitForPayment(pendingRecipient);
  await bridged.waitForBalance(0, balance + 32n * usd);
  assert.equal(await bridged.getTokenBalance(paidRecipient), 50n * usd - relayFee);
  assert.equal(await bridged.getTokenBalance(pendingRecipient), 30n * usd - relayFee);
  await bridged.waitForBridges("it has no deficit", (status) => !status.is_locked && status.deficit_micro_usd === 0);
});
