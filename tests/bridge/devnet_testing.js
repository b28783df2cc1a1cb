// A devnet with bridges, and a wallet on its EVM node.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { createTestClient, http, publicActions, walletActions } from "viem";
import { foundry } from "viem/chains";

import { Devnet, runTuvalo, sourceDirectory, waitUntil } from "../harness/devnet.js";
import { fetchJson, runAsTrader } from "../harness/observations.js";
import { Contract } from "./evm_client.js";

export const relayFee = 1_000_000n;
const disputeBlockCount = 8; // the most that a devnet's contract counts
const contractsDirectory = join(sourceDirectory, "build/contracts");
const walletAddress = `0x${"77".repeat(20)}`;

process.env.TUVALO_CONTRACTS_DIRECTORY = contractsDirectory;

const readAbi = async (name) => JSON.parse(await readFile(join(contractsDirectory, `${name}.abi.json`), "utf8"));

export class BridgedDevnet {
  /** It has the fields of devnet.json, which `restart` reads again. */
  static async start(context, ...options) {
    const devnet = await Devnet.start(
      "--bridge",
      "--traders",
      2,
      "--markets",
      1,
      "--proof-profile",
      "none",
      ...options,
    );
    context.after(() => devnet.stop());
    const bridged = Object.assign(new BridgedDevnet(), { devnet }, await devnet.readNodes());
    const transport = http(bridged.evm.url, { retryCount: 0, timeout: 120_000 });
    bridged.client = createTestClient({
      chain: foundry,
      mode: "anvil",
      transport,
      cacheTime: 0,
      account: walletAddress,
    })
      .extend(publicActions)
      .extend(walletActions);
    bridged.contract = new Contract(bridged.client, await readAbi("TuvaloBridge"), bridged.evm.contract);
    bridged.token = new Contract(bridged.client, await readAbi("DevnetToken"), bridged.evm.token);
    await bridged.client.impersonateAccount({ address: walletAddress });
    await bridged.client.setBalance({ address: walletAddress, value: 10n ** 20n });
    await bridged.token.send("mint", walletAddress, 10n ** 12n);
    await bridged.token.send("approve", bridged.evm.contract, 10n ** 12n);
    return bridged;
  }

  /** Starts every process that is not running. */
  async restart() {
    await this.devnet.runCommand("start");
    Object.assign(this, await this.devnet.readNodes());
    await waitUntil("the EVM node answers", () => this.client.getChainId().catch(() => undefined));
    await this.client.impersonateAccount({ address: walletAddress });
  }

  async restartBridges(bridges) {
    for (const { pid } of bridges) process.kill(pid, "SIGKILL");
    for (const { url } of bridges)
      await waitUntil(`${url} is down`, () =>
        fetch(url).then(
          () => false,
          () => true,
        ),
      );
    await this.restart();
  }

  /** Restarts bridge `index` with its configuration's `key` set to the TOML `value`. */
  configureBridge(index, key, value) {
    return this.configureBridges({ [key]: value }, [this.bridges[index]]);
  }

  /** Restarts `bridges` with each key of `settings` set to its TOML value. */
  async configureBridges(settings, bridges = this.bridges) {
    for (const { config_file: path } of bridges) {
      let text = await readFile(path, "utf8");
      for (const [key, value] of Object.entries(settings)) {
        const pattern = new RegExp(`^${key} = .*$`, "m");
        assert.match(text, pattern);
        text = text.replace(pattern, `${key} = ${value}`);
      }
      await writeFile(path, text);
    }
    await this.restartBridges(bridges);
  }

  get walletOptions() {
    return ["--rpc-url", this.evm.url, "--contract", this.evm.contract, "--evm-key-file", this.evm.wallet_key_file];
  }

  /** Resolves to the trader's `{account, balance}`, with the balance in micro-USD. */
  async readTrader(index) {
    const { account, balance } = await runAsTrader(this.devnet, index, "balance");
    return { account, balance: BigInt(Math.round(Number(balance) * 1e6)) };
  }

  waitForBalance(index, expected) {
    return waitUntil(
      `trader ${index} has ${expected}`,
      async () => (await this.readTrader(index)).balance === expected,
    );
  }

  /** Resolves to the withdrawal's id. */
  async withdraw(traderIndex, amountUsd, recipient) {
    return (await runAsTrader(this.devnet, traderIndex, "withdraw", amountUsd, "--destination", recipient)).id;
  }

  /** `isMet` takes the reply to GET /v1/status. */
  async waitForBridges(description, isMet, bridges = this.bridges) {
    for (const { index, url } of bridges) {
      await waitUntil(`bridge ${index}: ${description}`, async () => {
        const status = await fetchJson(`${url}/v1/status`);
        return status?.is_ready && isMet(status);
      });
    }
  }

  waitForWithdrawal(id, state, bridge = this.bridges[0]) {
    const url = `${bridge.url}/v1/withdrawals/${id}`;
    return waitUntil(`withdrawal ${id} is ${state}`, async () => (await fetchJson(url))?.state === state);
  }

  /** It also mines the blocks of one dispute period. */
  async advanceTime(seconds) {
    await this.client.increaseTime({ seconds });
    await this.client.mine({ blocks: disputeBlockCount, interval: 0 });
  }

  /** Runs the EVM chain's clock ahead, a dispute period at a time, until `isMet` resolves to true. */
  advanceTimeUntil(description, isMet) {
    return waitUntil(description, async () => {
      if (await isMet()) return true;
      await this.client.increaseTime({ seconds: await this.contract.read("disputeSeconds") });
      await sleep(1_000);
      return false;
    });
  }

  getTokenBalance(address = this.evm.contract) {
    return this.token.read("balanceOf", address);
  }

  getKeyDirectory(index) {
    return join(this.devnet.directory, `validator-${index}/keys`);
  }

  async recover(name, signerIndexes = [1, 2, 3]) {
    const limits = ["--hourly-limit", 5_000, "--daily-limit", 50_000];
    const submit = await this.signProposal(name, signerIndexes, "propose-recovery", ...limits);
    await submit();
    await this.waitForBridges("it is unlocked", (status) => !status.is_locked && status.alarm === null);
    return submit;
  }

  /** Writes a proposal, and has the operators `signerIndexes` sign it. Resolves to a function that submits it. */
  async signProposal(name, signerIndexes, ...command) {
    const path = join(this.devnet.scratchDirectory, name);
    const configOptions = ["--config", this.bridges[0].config_file];
    await runTuvalo("contract", ...command, ...configOptions, "--output", path);
    for (const index of signerIndexes) {
      await runTuvalo("contract", "sign", path, "--keys", this.getKeyDirectory(index), "--output", `${path}.${index}`);
    }
    const signatureOptions = signerIndexes.flatMap((index) => ["--signature", `${path}.${index}`]);
    return () => runTuvalo("contract", "submit", path, ...signatureOptions, ...configOptions);
  }
}
