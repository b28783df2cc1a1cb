// Random calls by honest validators, and by a thief who has every consensus key of the signing set. A watcher locks
// the bridge within the dispute period of each forged statement, unless the run has no watcher.
import assert from "node:assert/strict";
import { after, test } from "node:test";

import { sha256, toHex } from "viem";

import {
  accountId,
  computeLeaf,
  disputeSeconds,
  handoverSeconds,
  makeCheckpoint,
  makeWithdrawal,
  TestBridge,
  usd,
  ValidatorSet,
} from "./bridge_testing.js";
import { startEvm } from "./evm_testing.js";

const evm = await startEvm();
after(evm.stop);

const stakes = [1, 2, 3, 4];
const thiefSet = new ValidatorSet([1], "thief");
const thiefAddress = `0x${"66".repeat(20)}`;

/** A refusal by the contract is an outcome. Any other failure fails the test. */
function attempt(call) {
  return call.catch((error) => assert.match(error.message, /reverted\.\s+Error: \w+\(/));
}

class Run {
  withdrawals = [];
  checkpoints = [];
  payments = [];
  depositedAmount = 0n;
  epoch = 1;
  set = new ValidatorSet(stakes, 1, "operators");
  drawCount = 0;

  constructor(seed, hasWatcher, relayFee) {
    Object.assign(this, { seed, hasWatcher, relayFee });
  }

  draw(count) {
    return Number(BigInt(sha256(toHex(`${this.seed}/${++this.drawCount}`))) % BigInt(count));
  }

  async deposit() {
    const amount = BigInt(1 + this.draw(4_000)) * usd;
    if (await attempt(this.bridge.contract.send("deposit", accountId, amount))) this.depositedAmount += amount;
  }

  async withdraw() {
    const owedAmount = this.withdrawals.reduce((sum, { amount }) => sum - amount, this.depositedAmount);
    if (owedAmount > 0n)
      this.withdrawals.push(makeWithdrawal(`${this.seed}/${this.drawCount}`, owedAmount / BigInt(1 + this.draw(4))));
    await this.submitCheckpoint(this.withdrawals);
  }

  async submitCheckpoint(withdrawals) {
    if (withdrawals.length === 0) return;
    this.checkpoints.push(makeCheckpoint(withdrawals));
    await attempt(this.bridge.submitCheckpoint(this.set, this.checkpoints.at(-1)));
  }

  async pay(checkpoint = this.checkpoints[this.draw(this.checkpoints.length + 1)]) {
    const receipt =
      checkpoint &&
      (await attempt(
        this.bridge.pay(
          checkpoint,
          checkpoint.withdrawals.filter(() => this.draw(4) > 0),
        ),
      ));
    const time = await evm.getTime();
    for (const { eventName, args } of receipt?.events ?? []) {
      if (eventName === "WithdrawalPaid") this.payments.push({ ...args, time });
    }
  }

  async rotateKeys(method) {
    const nextSet = new ValidatorSet(stakes, ++this.epoch, "operators");
    const governingSet = this.sets.get(await this.bridge.contract.read("governingSetHash"));
    await this.bridge[method](method === "recover" ? governingSet : this.set, this.epoch, nextSet);
    this.sets.set(nextSet.hash, (this.set = nextSet));
  }

  async steal() {
    await this.submitCheckpoint([
      ...this.withdrawals,
      makeWithdrawal(`forged/${this.drawCount}`, 10n ** 12n, thiefAddress),
    ]);
    const forgedCheckpoint = this.checkpoints.at(-1);
    if (!this.hasWatcher) return;
    await this.bridge.submitHandover(this.set, this.epoch + 1, thiefSet);
    await evm.advanceTime(1 + this.draw(disputeSeconds - 10));
    await this.pay(forgedCheckpoint);
    await this.bridge.lock(this.sets.get(await this.bridge.contract.read("governingSetHash")), { signerIndexes: [0] });
    await evm.advanceTime(1 + this.draw(2 * handoverSeconds));
    await this.pay(forgedCheckpoint);
    await attempt(this.bridge.contract.send("activateSet", this.epoch + 1));
    await this.rotateKeys("recover");
  }

  async runSteps(count) {
    this.bridge = await TestBridge.deploy(evm, this.set, { relayFee: this.relayFee });
    this.sets = new Map([[this.set.hash, this.set]]);
    const pay = () => this.pay();
    const steps = [
      ...[pay, pay, pay, () => this.pay(this.checkpoints.at(-1))],
      () => this.deposit(),
      () => this.withdraw(),
      () => this.steal(),
      () => this.rotateKeys("submitHandover"),
      () => attempt(this.bridge.contract.send("activateSet", 1 + this.draw(this.epoch))),
      () => evm.advanceTime(1 + this.draw(2 * disputeSeconds)),
      () => evm.advanceTime(1 + this.draw(handoverSeconds)),
    ];
    for (let step = 0; step < count; ++step) await steps[this.draw(steps.length)]();
  }

  checkLimits() {
    const { hourlyLimit, dailyLimit } = this.bridge.configuration;
    for (const [firstIndex, first] of this.payments.entries()) {
      let sum = 0n;
      for (const { amount, time } of this.payments.slice(firstIndex)) {
        sum += amount;
        assert.ok(sum <= hourlyLimit + (hourlyLimit * (time - first.time)) / 3_600n);
        assert.ok(sum <= dailyLimit + (dailyLimit * (time - first.time)) / 86_400n);
      }
    }
  }
}

// The fee is large, so that some withdrawals are below it and the limits split some fees.
for (const [seed, relayFee] of [
  [1, 0n],
  [2, 0n],
  [3, 0n],
  [1, 600n * usd],
  [2, 600n * usd],
]) {
  test(`with a watcher, each withdrawal is paid exactly once and the thief gets nothing (seed ${seed}, fee ${relayFee})`, async () => {
    const run = new Run(seed, true, relayFee);
    await run.runSteps(80);
    await run.submitCheckpoint(run.withdrawals);
    const sumPayments = (leaf) =>
      run.payments.reduce((sum, payment) => sum + (payment.leaf === leaf ? payment.amount : 0n), 0n);
    const isUnpaid = (withdrawal) => sumPayments(computeLeaf(withdrawal)) < withdrawal.amount;
    for (let count = 0; count < 200 && run.withdrawals.some(isUnpaid); ++count) {
      await evm.advanceTime(86_400);
      await run.pay(run.checkpoints.at(-1));
    }
    assert.ok(run.withdrawals.length > 0);
    for (const { recipient, amount } of run.withdrawals)
      assert.equal(await run.bridge.getBalance(recipient), amount > relayFee ? amount - relayFee : amount);
    assert.equal(
      await run.bridge.getBalance(),
      run.withdrawals.reduce((sum, { amount }) => sum - amount, run.depositedAmount),
    );
    assert.equal(await run.bridge.getBalance(thiefAddress), 0n);
    run.checkLimits();
  });

  test(`without a watcher, the limits bound the loss (seed ${seed}, fee ${relayFee})`, async () => {
    const run = new Run(seed, false, relayFee);
    await run.runSteps(80);
    assert.ok((await run.bridge.getBalance(thiefAddress)) > 0n);
    const paidAmount = run.payments.reduce((sum, { amount }) => sum + amount, 0n);
    assert.equal(await run.bridge.getBalance(), run.depositedAmount - paidAmount);
    assert.equal((await run.bridge.contract.read("getSummary")).totalPaid, paidAmount);
    run.checkLimits();
  });
}
