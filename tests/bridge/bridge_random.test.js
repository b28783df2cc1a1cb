// Random deposits, withdrawals and faults, behind a provider whose backends lag, stall on forks and prune. Then a thief
// forges checkpoints under the same faults. TUVALO_SEED chooses another sequence.
import assert from "node:assert/strict";
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { sha256, toHex } from "viem";

import { waitUntil } from "../harness/devnet.js";
import { fetchJson, runAsOperator } from "../harness/observations.js";
import { makeCheckpoint, makeWithdrawal, usd } from "./bridge_testing.js";
import { BridgedDevnet, relayFee } from "./devnet_testing.js";
import { Backend, Provider } from "./provider_testing.js";
import { makeThiefClient, stealKeys, thiefOptions } from "./theft_testing.js";

const seed = process.env.TUVALO_SEED ?? "1";
const disputeSeconds = 3_600;
const roundCount = 3;

/** Each trader's expected balance, and each recipient's expected tokens. */
class Run {
  drawCount = 0;
  payments = new Map();

  constructor(bridged, provider, traders) {
    Object.assign(this, { bridged, provider, traders });
    const { url } = bridged.evm;
    const faultyBackends = [{ lagBlockCount: 2 }, { lagBlockCount: 9 }, { getFirstRetainedBlock: (head) => head - 12 }];
    provider.backends = [{}, {}, {}, {}, {}, ...faultyBackends].map((options) => new Backend(url, options));
    provider.chooseBackend = () =>
      provider.backends[this.hashNumber(`request/${provider.requestCount}`, provider.backends.length)];
    provider.rateLimitPeriod = 29;
  }

  hashNumber(name, count) {
    return Number(BigInt(sha256(toHex(`${seed}/${name}`))) % BigInt(count));
  }

  draw(count) {
    return this.hashNumber(++this.drawCount, count);
  }

  async deposit(trader = this.traders[this.draw(2)], amount = BigInt(1 + this.draw(50_000)) * usd) {
    await this.bridged.contract.send("deposit", trader.account, amount);
    trader.balance += amount;
  }

  async withdraw() {
    const [index, amountUsd] = [this.draw(2), 2 + this.draw(100)];
    const recipient = toHex(0xabc000 + this.payments.size, { size: 20 });
    await this.bridged.withdraw(index, amountUsd, recipient);
    this.traders[index].balance -= BigInt(amountUsd) * usd;
    this.payments.set(recipient, BigInt(amountUsd) * usd - relayFee);
  }

  /** One backend stays on a block whose deposit the other trader's replaces, with the same id and amount. */
  async forkChain() {
    const { client, contract, evm } = this.bridged;
    const [index, amount] = [this.draw(2), 20_000n * usd];
    await client.setIntervalMining({ interval: 0 });
    const id = await client.snapshot();
    await client.writeContract({
      ...contract,
      functionName: "deposit",
      args: [this.traders[index].account, amount],
      gas: 200_000n,
    });
    await client.mine({ blocks: 1 });
    this.provider.backends[0] = await Backend.stall(evm.url);
    await client.revert({ id });
    this.provider.pool.clear();
    await client.setIntervalMining({ interval: 1 });
    await this.deposit(this.traders[1 - index], amount);
  }

  restartBridges() {
    return this.bridged.restartBridges(this.bridged.bridges.slice(this.draw(4)));
  }

  async restartValidator() {
    const index = this.draw(4);
    const { pid, http_url: url } = this.bridged.validators[index];
    process.kill(pid, "SIGKILL");
    await waitUntil(`validator ${index} is down`, async () => !(await fetchJson(`${url}/v1/status`)));
    await this.bridged.restartBridges([this.bridged.bridges[index]]);
    await waitUntil(`validator ${index} is healthy`, () => fetchJson(`${url}/v1/health`));
  }

  async loseDirectory() {
    const bridge = this.bridged.bridges[this.draw(4)];
    const isKilled = this.draw(2) === 0;
    // A process that is opening its files would exit, and no service manager restarts it here.
    await waitUntil(`bridge ${bridge.index} listens`, () => fetchJson(`${bridge.url}/v1/status`));
    process.kill(bridge.pid, "SIGSTOP");
    await rm(join(this.bridged.devnet.directory, `bridge-${bridge.index}/data`), {
      recursive: true,
      force: true,
      maxRetries: 3,
    });
    if (isKilled) await this.bridged.restartBridges([bridge]);
    else process.kill(bridge.pid, "SIGCONT");
  }

  async changeSet() {
    const readEpoch = () => this.bridged.contract.read("signingEpoch");
    const epoch = await readEpoch();
    await runAsOperator(this.bridged.devnet, this.draw(4), "stake", "unbond", "--amount", 1 + this.draw(5));
    await waitUntil("the new set signs", async () => (await readEpoch()) > epoch);
  }

  /** Runs each of the methods `names` once, in a random order. */
  async runShuffled(names) {
    for (const rest = [...names]; rest.length > 0;) {
      this.provider.isSendingTwice = this.draw(2) === 0;
      await this[rest.splice(this.draw(rest.length), 1)[0]]();
    }
  }

  async checkSettled() {
    const { bridged, payments } = this;
    const readPayments = async () =>
      new Map(
        await Promise.all(
          [...payments.keys()].map(async (address) => [address, await bridged.getTokenBalance(address)]),
        ),
      );
    await bridged.advanceTimeUntil("all are paid", async () => ![...(await readPayments()).values()].includes(0n));
    for (const [index, { balance }] of this.traders.entries()) await bridged.waitForBalance(index, balance);
    await bridged.waitForBridges(
      "it has no deficit",
      (status) => status.deficit_micro_usd === 0 && status.alarm === null,
    );
    assert.deepEqual(await readPayments(), payments);
    assert.equal(await bridged.contract.read("isLocked"), false);
  }

  /** The faults take place during the dispute period, and a third of it is left for the bridges. */
  async checkForgery(leafCount) {
    const { bridged } = this;
    const thief = makeThiefClient(bridged);
    const forged = makeCheckpoint(Array.from({ length: leafCount }, (_, number) => makeWithdrawal(number, 10n * usd)));
    await thief.submitCheckpoint(await stealKeys(bridged), forged, thiefOptions);
    await this.runShuffled(["restartBridges", "restartValidator", "loseDirectory"]);
    await bridged.advanceTime((2 * disputeSeconds) / 3);
    await waitUntil("it is locked or held", async () => {
      const { isLocked } = await bridged.contract.read("getSummary");
      return (
        isLocked ||
        (await bridged.contract.read("holdEndTime")) >
          (await bridged.client.getBlock()).timestamp + BigInt(disputeSeconds / 2)
      );
    });
    await bridged.advanceTime(disputeSeconds / 3);
    await assert.rejects(thief.pay(forged), /BridgeLocked|BridgeHeld/);
    await bridged.recover(`recovery-${leafCount}`);
    await assert.rejects(thief.pay(forged), /UnknownCheckpoint/);
    assert.equal(await bridged.getTokenBalance(forged.withdrawals[0].recipient), 0n);
  }
}

test(`random faults with seed ${seed}`, async (context) => {
  const periods = ["--dispute-seconds", disputeSeconds, "--handover-seconds", 1e7, "--epoch-blocks", 60];
  const bridged = await BridgedDevnet.start(context, "--stakes", "2,2,2,2", ...periods);
  const provider = await Provider.start(context, bridged.evm.url);
  const run = new Run(bridged, provider, [await bridged.readTrader(0), await bridged.readTrader(1)]);
  await bridged.configureBridges({ rpc_url: `"${provider.url}"` });

  const runPhase = (name, action) =>
    context.test(name, () =>
      action().catch(async (error) => {
        for (const { index } of bridged.bridges) {
          const log = await readFile(join(bridged.devnet.directory, `bridge-${index}/log`), "utf8");
          console.log(`bridge ${index}:\n${log.split("\n").slice(-60).join("\n")}`);
        }
        throw error;
      }),
    );
  await runPhase("lose no amount, repeat none and lock nothing", async () => {
    const actions = [
      "deposit",
      "withdraw",
      "withdraw",
      "forkChain",
      "restartBridges",
      "restartValidator",
      "loseDirectory",
    ];
    for (let round = 0; round < roundCount; ++round)
      await run.runShuffled(round === 1 ? [...actions, "changeSet"] : actions);
    await run.checkSettled();
  });
  await runPhase("let a thief take nothing", async () => {
    // The first contradicts the chain's tree, and the chain only lacks the second.
    for (const leafCount of [1, 64]) await run.checkForgery(leafCount);
    await run.runShuffled(["deposit", "withdraw"]);
    await run.checkSettled();
  });
});
