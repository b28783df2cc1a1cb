// A thief holds a quorum of consensus keys. The bridges lock the contract, and the operators' keys cancel the theft.
import assert from "node:assert/strict";
import { test } from "node:test";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { callOperator, fetchJson } from "../harness/observations.js";
import { makeCheckpoint, makeWithdrawal, usd, ValidatorSet } from "./bridge_testing.js";
import { BridgedDevnet, relayFee } from "./devnet_testing.js";
import { makeThiefClient, stealKeys, thiefOptions } from "./theft_testing.js";

const disputeSeconds = 20;
const recipient = `0x${"ab".repeat(20)}`;

const waitForLock = (bridged, cause) =>
  bridged.waitForBridges("it has locked", (status) => status.is_locked && cause.test(status.alarm));

async function checkForgedCheckpoint(bridged, thief, stolenSet) {
  const forged = makeCheckpoint([0, 1, 2].map((number) => makeWithdrawal(number, 1_000n * usd)));
  const oldGeneration = { ...thiefOptions, header: { generation: 0n } };
  await thief.submitCheckpoint(stolenSet, forged, thiefOptions);
  await waitForLock(bridged, /never made checkpoint/);
  const id = await bridged.withdraw(0, 50, recipient);
  await bridged.waitForWithdrawal(id, "locked");
  await bridged.advanceTime(disputeSeconds);
  await assert.rejects(thief.pay(forged), /BridgeLocked/);

  await assert.rejects(bridged.recover("too-few", [0, 1]), /has signatures of 2000000000 micro-USD of stake/);
  const submitAgain = await bridged.recover("first-recovery");
  await assert.rejects(submitAgain(), /the generation is 0, expected 1/);
  await assert.rejects(thief.pay(forged), /UnknownCheckpoint/);
  await assert.rejects(thief.submitCheckpoint(stolenSet, forged, oldGeneration), /InvalidSignature/);
  assert.equal(await bridged.getTokenBalance(forged.withdrawals[0].recipient), 0n);

  await waitUntil("the honest withdrawal is paid", async () => {
    await bridged.advanceTime(1);
    return (await bridged.getTokenBalance(recipient)) === 50n * usd - relayFee;
  });
}

/** Tries to redeem `checkpoint` until its dispute period has passed twice. */
async function assertNeverPayable(bridged, thief, checkpoint) {
  const { contract, client } = bridged;
  const payoutTime = await contract.read("payoutTimes", await contract.read("generation"), checkpoint.root);
  await waitUntil("a second dispute period has passed", async () => {
    await assert.rejects(thief.pay(checkpoint), /DisputePeriodOpen|BridgeHeld/);
    return (await client.getBlock()).timestamp > payoutTime + BigInt(disputeSeconds);
  });
}

async function whileStopped(validators, action) {
  for (const { pid } of validators) process.kill(pid, "SIGSTOP");
  try {
    await action();
  } finally {
    for (const { pid } of validators) process.kill(pid, "SIGCONT");
  }
}

async function checkStoppedValidators(bridged, thief, stolenSet, { restartsBridges = false } = {}) {
  const forged = makeCheckpoint([0, 1, 2, 3, 4].map((number) => makeWithdrawal(number, 1_000n * usd)));
  await whileStopped(bridged.validators, async () => {
    if (restartsBridges) await bridged.restartBridges(bridged.bridges);
    await thief.submitCheckpoint(stolenSet, forged, thiefOptions);
    await assertNeverPayable(bridged, thief, forged);
    assert.equal(await bridged.contract.read("isLocked"), false);
  });
  await waitForLock(bridged, /never made checkpoint/);
  await bridged.recover(`recovery-after-a-halt-${restartsBridges}`);
  assert.equal(await bridged.getTokenBalance(forged.withdrawals[0].recipient), 0n);
}

/** A hold takes two of the devnet's bridges. One lacks the withdrawal, and one restarts without its validator. */
async function checkAbsentValidators(bridged) {
  const balance = await bridged.getTokenBalance(recipient);
  await whileStopped(bridged.validators.slice(3), async () => {
    await bridged.waitForWithdrawal(await bridged.withdraw(0, 20, recipient), "in_dispute");
    await whileStopped(bridged.validators.slice(2, 3), async () => {
      await bridged.restartBridges([bridged.bridges[2]]);
      await bridged.waitForBridges("it is held", (status) => status.is_held, bridged.bridges.slice(0, 1));
    });
  });
  await waitUntil("it is paid", async () => (await bridged.getTokenBalance(recipient)) > balance);
  assert.equal(await bridged.contract.read("isLocked"), false);
}

async function checkForgedHandover(bridged, thief, stolenSet) {
  await thief.submitHandover(stolenSet, 1_000, new ValidatorSet([1], "thief"), thiefOptions);
  await waitForLock(bridged, /handover to epoch 1000/);
  await bridged.recover("second-recovery");
  await bridged.waitForBridges("the chain's set signs", (status) => status.signing_epoch === status.chain_set_epoch);
}

/** The forged set repeats the honest keys with small stakes, so a lock in its name needs 255 signatures. */
async function checkCostlyForgedSet(bridged, thief, stolenSet) {
  const forgedSet = new ValidatorSet([595], "thief");
  for (let index = 0; index < 255; ++index) {
    const operatorKey = stolenSet.members[index % stolenSet.members.length].consensusKey;
    forgedSet.members.push({ ...forgedSet.members[0], operatorKey, stake: 1n });
  }
  await thief.submitHandover(stolenSet, 1_000, forgedSet, thiefOptions);
  await waitForLock(bridged, /handover to epoch 1000/);
  const { client, contract } = bridged;
  const filter = { address: contract.address, abi: contract.abi, eventName: "Locked", fromBlock: 0n };
  const { transactionHash: hash } = (await client.getContractEvents(filter)).at(-1);
  const { gasUsed } = await client.getTransactionReceipt({ hash });
  await bridged.recover("recovery-from-a-costly-set");
  assert.ok(gasUsed < 200_000n, `the lock used ${gasUsed} gas`);
}

async function checkFalseDeposit(bridged) {
  const { account } = await bridged.readTrader(1);
  const deposits = [{ id: 99, target: "account", account, amount: 500_000e6 }];
  for (const validator of bridged.validators.slice(0, 3))
    assert.equal((await callOperator(bridged.devnet, validator, "/v1/deposits", { deposits })).status, 200);
  await waitForLock(bridged, /credited more than the contract received/);
}

/** The bridges are paused, so that they see as many deposits before the reorganization as after it. */
async function checkReplacedFinalDeposit(bridged) {
  const { client, contract } = bridged;
  const traders = [await bridged.readTrader(0), await bridged.readTrader(1)];
  const id = await client.snapshot();
  await contract.send("deposit", traders[0].account, 100n * usd);
  await client.mine({ blocks: 4 });
  await bridged.waitForBalance(0, traders[0].balance + 100n * usd);
  const head = await client.getBlockNumber();
  for (const { pid } of bridged.bridges) process.kill(pid, "SIGSTOP");
  try {
    await client.revert({ id });
    await contract.send("deposit", traders[1].account, 100n * usd);
    await waitUntil("the new chain is longer", async () => {
      await client.mine({ blocks: 4 });
      return (await client.getBlockNumber()) > head;
    });
  } finally {
    for (const { pid } of bridged.bridges) process.kill(pid, "SIGCONT");
  }
  await waitForLock(bridged, /with other contents/);
  await bridged.recover("fourth-recovery");
  await bridged.waitForBalance(1, traders[1].balance + 100n * usd);
}

async function checkOperatorLock(bridged) {
  const submit = await bridged.signProposal("lock", [0, 3], "propose-lock");
  await submit();
  assert.equal(await bridged.contract.read("isLocked"), true);
  const { account } = await bridged.readTrader(0);
  await assert.rejects(
    runTuvalo("contract", "deposit", 5, "--account", account, ...bridged.walletOptions),
    /is locked/,
  );
  await bridged.recover("third-recovery");
}

test("stolen consensus keys take nothing", async (context) => {
  const bridged = await BridgedDevnet.start(context, "--dispute-seconds", disputeSeconds, "--handover-seconds", 3_600);
  const [thief, stolenSet] = [makeThiefClient(bridged), await stealKeys(bridged)];
  await context.test("by a checkpoint", () => checkForgedCheckpoint(bridged, thief, stolenSet));
  await context.test("while the validators are stopped", () => checkStoppedValidators(bridged, thief, stolenSet));
  await context.test("while the validators are stopped and their bridges have restarted", () =>
    checkStoppedValidators(bridged, thief, stolenSet, { restartsBridges: true }),
  );
  await context.test("and absent validators only delay a withdrawal", () => checkAbsentValidators(bridged));
  await context.test("by a handover", () => checkForgedHandover(bridged, thief, stolenSet));
  await context.test("by a set that makes a lock costly", () => checkCostlyForgedSet(bridged, thief, stolenSet));
  await context.test("while operator keys have locked the contract", () => checkOperatorLock(bridged));
  await context.test("and neither does a reorganization of final blocks", () => checkReplacedFinalDeposit(bridged));
  await context.test("by a false deposit", () => checkFalseDeposit(bridged));
});

test("a validator that has left holds nothing once it stops, even if its bridge restarts", async (context) => {
  // Validator 0 alone has the stake for a hold, and stays in the governing set.
  const periods = ["--dispute-seconds", 8, "--handover-seconds", 3_600, "--epoch-blocks", 100];
  const bridged = await BridgedDevnet.start(context, "--stakes", "31,18,17,17,17", ...periods);
  await runTuvalo("stake", "leave", "--keys", bridged.getKeyDirectory(0), "--url", bridged.validators[1].http_url);
  await bridged.waitForBridges(
    "its validator has left",
    (status) => status.problems.includes("consensus_key") && status.signing_epoch === status.chain_set_epoch,
    bridged.bridges.slice(0, 1),
  );
  const assertPaidWithoutHold = async () => {
    const id = await bridged.withdraw(0, 20, recipient);
    await waitUntil("it is paid", async () => {
      assert.equal(await bridged.contract.read("holdCount"), 0);
      return (await fetchJson(`${bridged.bridges[1].url}/v1/withdrawals/${id}`))?.state === "paid";
    });
  };
  await context.test("while it runs", assertPaidWithoutHold);
  await whileStopped(bridged.validators.slice(0, 1), async () => {
    await context.test("after it has stopped", assertPaidWithoutHold);
    await bridged.restartBridges(bridged.bridges.slice(0, 1));
    await context.test("after its bridge has restarted", assertPaidWithoutHold);
  });
});
