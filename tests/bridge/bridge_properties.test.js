// Random calls by honest validators, and by a thief who has every consensus key of the signing set. A watcher locks
// the bridge within the dispute period of each forged statement, unless the run has no watcher. In a run with holds,
// it first holds the bridge for several dispute periods, and also holds it without a theft.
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
  holds = [];
  activationTimes = [];
  depositedAmount = 0n;
  epoch = 1;
  set = new ValidatorSet(stakes, 1, "operators");
  drawCount = 0;

  constructor(seed, hasWatcher, relayFee, hasHolds = false) {
    Object.assign(this, { seed, hasWatcher, relayFee, hasHolds });
  }

  draw(count) {
    return Number(BigInt(sha256(toHex(`${this.seed}/${++this.drawCount}`))) % BigInt(count));
  }

  async deposit(amount = BigInt(1 + this.draw(4_000)) * usd) {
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

  async pay(
    checkpoint = this.checkpoints[this.draw(this.checkpoints.length + 1)],
    withdrawals = checkpoint?.withdrawals.filter(() => this.draw(4) > 0),
  ) {
    const receipt = checkpoint && (await attempt(this.bridge.pay(checkpoint, withdrawals)));
    const time = await evm.getTime();
    for (const { eventName, args } of receipt?.events ?? []) {
      if (eventName === "WithdrawalPaid") this.payments.push({ ...args, time });
    }
  }

  async getGoverningSet() {
    return this.sets.get(await this.bridge.contract.read("governingSetHash"));
  }

  async rotateKeys(method) {
    const nextSet = new ValidatorSet(stakes, ++this.epoch, "operators");
    await this.bridge[method](method === "recover" ? await this.getGoverningSet() : this.set, this.epoch, nextSet);
    this.sets.set(nextSet.hash, (this.set = nextSet));
    if (method !== "recover") return;
    const time = await evm.getTime();
    for (const hold of this.holds) if (hold.endTime > time) hold.endTime = time;
  }

  async activateSet(epoch) {
    if (await attempt(this.bridge.contract.send("activateSet", epoch))) this.activationTimes.push(await evm.getTime());
  }

  /** One member of `set` signs, with either key. No earlier signature counts again. */
  async hold(set) {
    const options = {
      signerIndexes: [this.draw(set.members.length)],
      keyKind: ["consensus", "operator"][this.draw(2)],
    };
    await this.bridge.hold(set, options);
    const startTime = await evm.getTime();
    this.holds.push({ startTime, endTime: startTime + BigInt(disputeSeconds) });
    const holdCount = this.draw(this.holds.length);
    await assert.rejects(this.bridge.hold(set, { ...options, holdCount }), /InvalidSignature/);
  }

  /** The thief holds too, and so cannot use up the watcher's hold without delaying itself. */
  async renewHolds(forgedCheckpoint) {
    for (let count = this.draw(5); count >= 0; --count) {
      await this.hold([await this.getGoverningSet(), this.set, thiefSet][this.draw(3)]);
      await evm.advanceTime(disputeSeconds / 2 + this.draw(disputeSeconds / 2 - 60));
      await assert.rejects(this.bridge.pay(forgedCheckpoint), /BridgeHeld/);
      await assert.rejects(this.bridge.contract.send("activateSet", this.epoch + 1), /BridgeHeld/);
    }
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
    if (this.hasHolds) await this.renewHolds(forgedCheckpoint);
    await this.bridge.lock(await this.getGoverningSet(), { signerIndexes: [0] });
    await evm.advanceTime(1 + this.draw(2 * handoverSeconds));
    await this.pay(forgedCheckpoint);
    await this.activateSet(this.epoch + 1);
    await this.rotateKeys("recover");
  }

  /** A hold that nobody renews ends by itself. */
  async stealAfterHold() {
    await this.deposit(this.bridge.configuration.hourlyLimit);
    await this.steal();
    await this.hold(this.set);
    await evm.advanceTime(86_400);
    await this.pay(this.checkpoints.at(-1), this.checkpoints.at(-1).withdrawals.slice(-1));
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
      () => this.activateSet(1 + this.draw(this.epoch)),
      () => evm.advanceTime(1 + this.draw(2 * disputeSeconds)),
      () => evm.advanceTime(1 + this.draw(handoverSeconds)),
    ];
    if (this.hasHolds)
      steps.push(
        () => this.hold(this.set),
        async () => this.hold(await this.getGoverningSet()),
      );
    for (let step = 0; step < count; ++step) await steps[this.draw(steps.length)]();
  }

  async checkHolds() {
    assert.equal(this.holds.length > 0, this.hasHolds);
    assert.equal((await this.bridge.contract.read("getSummary")).holdCount, this.holds.length);
    for (const time of [...this.payments.map((payment) => payment.time), ...this.activationTimes])
      assert.ok(this.holds.every(({ startTime, endTime }) => time <= startTime || time >= endTime));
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
for (const [seed, relayFee, hasHolds = false] of [
  [1, 0n],
  [2, 0n],
  [3, 0n],
  [1, 600n * usd],
  [2, 600n * usd],
  [4, 0n, true],
  [5, 0n, true],
  [6, 600n * usd, true],
]) {
  const variant = `seed ${seed}, fee ${relayFee}, ${hasHolds ? "with" : "no"} holds`;
  test(`with a watcher, each withdrawal is paid exactly once and the thief gets nothing (${variant})`, async () => {
    const run = new Run(seed, true, relayFee, hasHolds);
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
    await run.checkHolds();
  });

  test(`without a watcher, the limits bound the loss (${variant})`, async () => {
    const run = new Run(seed, false, relayFee, hasHolds);
    await run.runSteps(80);
    if (hasHolds) await run.stealAfterHold();
    assert.ok((await run.bridge.getBalance(thiefAddress)) > 0n);
    const paidAmount = run.payments.reduce((sum, { amount }) => sum + amount, 0n);
    assert.equal(await run.bridge.getBalance(), run.depositedAmount - paidAmount);
    assert.equal((await run.bridge.contract.read("getSummary")).totalPaid, paidAmount);
    run.checkLimits();
    await run.checkHolds();
  });
}
