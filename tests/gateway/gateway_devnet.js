// A devnet with gateways, in a process that can connect to loopback only.
import assert from "node:assert/strict";
import { readFile, rm } from "node:fs/promises";
import net from "node:net";
import { join } from "node:path";

import { Devnet, runTuvalo, waitUntil } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";
import { fetchJson } from "../harness/observations.js";

// Every TCP and TLS client in Node ends up here, before any name is resolved.
const refusedHosts = [];
const connect = net.Socket.prototype.connect;
net.Socket.prototype.connect = function connectToLoopbackOnly(...args) {
  const [options, hostArgument] = args.flat();
  const host = typeof options === "object" ? options.host : hostArgument;
  if (host === "127.0.0.1") return connect.apply(this, args);
  refusedHosts.push(host);
  throw new Error(`a connection to ${host} would leave loopback`);
};

// Unlike a devnet's default markets, these have fees and a minimum notional.
function formatMarket(name) {
  return `{name = "${name}", tick_mantissa = 1, tick_decimals = 1, lot_mantissa = 1, lot_decimals = 3, \
tick_lot_value_micro_usd = 100, min_notional_micro_usd = 10000000, maker_fee_ppm = 150, taker_fee_ppm = 450, \
tiers = [{notional_floor_micro_usd = 0, initial_margin_bps = 500, maintenance_margin_bps = 250}]}`;
}

export const SNAPSHOT_BLOCKS = 20;

export async function stopProcess({ pid }, signal = "SIGTERM") {
  process.kill(pid, signal);
  // The main thread is a zombie while the other threads still hold the ports and locks.
  const hasExited = async () =>
    /^$|State:\tZ.*Threads:\t1\n/s.test(await readFile(`/proc/${pid}/status`, "utf8").catch(() => ""));
  await waitUntil(`process ${pid} has exited`, hasExited);
}

export class GatewayDevnet {
  static async start(...options) {
    const markets = `markets=[${["BTCUSDC", "ETHUSDC"].map(formatMarket)}]`;
    const size = ["--validators", 4, "--traders", 4, "--markets", 2, "--proof-profile", "none"];
    const started = new GatewayDevnet();
    started.devnet = await Devnet.start(...size, "--set-chain", markets, ...options);
    started.validators = (await started.devnet.readNodes()).validators;
    return started;
  }

  async startValidators() {
    await this.devnet.runCommand("start");
    this.validators = (await this.devnet.readNodes()).validators;
  }

  async startGateway(traderIndex) {
    return new Gateway(JSON.parse(await this.devnet.runCommand("gateway", "--trader", traderIndex)));
  }

  /** Runs a terminal command as a trader, and returns its JSON report. */
  async runTerminal(traderIndex, commandLine) {
    const options = ["--json", "--devnet", this.devnet.directory, "--trader", traderIndex];
    return JSON.parse(await runTuvalo(...commandLine.split(" "), ...options));
  }

  async stopValidators() {
    await Promise.all(this.validators.map((validator) => stopProcess(validator)));
  }

  /** Equivalent to an outage longer than the retention of updates. Needs `--snapshot-blocks SNAPSHOT_BLOCKS`. */
  async pruneUpdates() {
    await this.waitForHeight((await this.getHeight()) + 3 * SNAPSHOT_BLOCKS);
    await this.stopValidators();
    for (const { data_dir: directory } of this.validators)
      await rm(join(directory, "results/updates"), { recursive: true });
    await this.startValidators();
  }

  voteWithQuorum(...options) {
    const getKeys = (index) => ["--keys", join(this.devnet.directory, `validator-${index}/keys`)];
    const url = this.validators[0].http_url;
    return Promise.all([0, 1, 2].map((index) => runTuvalo("vote", ...options, "--url", url, ...getKeys(index))));
  }

  signalValidators(signal, count = Infinity) {
    for (const { pid } of this.validators.slice(0, count)) process.kill(pid, signal);
  }

  async getHeight() {
    const url = `${this.validators[0].http_url}/v1/status`;
    return (await waitUntil("validator 0 answers", () => fetchJson(url))).finalized_height;
  }

  waitForHeight(height) {
    return waitUntil(`height ${height} is final`, async () => (await this.getHeight()) >= height);
  }

  async setPrice(market, priceTicks) {
    for (const { index, operator_url: url } of this.validators) {
      const token = (
        await readFile(join(this.devnet.directory, `validator-${index}/keys/operator.token`), "utf8")
      ).trim();
      const body = JSON.stringify({ prices: [{ market, price_ticks: priceTicks }], hold: true });
      const response = await fetch(`${url}/v1/oracle`, {
        method: "POST",
        body,
        headers: { Authorization: `Bearer ${token}` },
      });
      assert.equal(response.status, 200, await response.text());
    }
  }

  async stop() {
    await this.devnet.stop();
    assert.deepEqual(refusedHosts, []);
  }
}
