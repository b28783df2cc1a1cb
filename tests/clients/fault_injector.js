// Seeded faults of validators and clients. Each cycle has every kind once, in overlapping pairs.
import { readFile, rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { Random } from "./workload.js";

async function hasExited(pid) {
  return /^$|\) Z /.test(await readFile(`/proc/${pid}/stat`, "utf8").catch(() => ""));
}

export class FaultInjector {
  #validators;
  #pausedIndexes = new Set();
  #killedIndexes = new Set();

  constructor(seed, devnet, sdk, gateway, printStep) {
    Object.assign(this, { random: new Random(seed), devnet, sdk, gateway, printStep });
  }

  async runCycle() {
    const kinds = ["kill", "kill all", "pause", "halt", "empty disk", "kill gateway", "power loss", "restart SDK"];
    while (kinds.length > 0) {
      this.#validators = (await this.devnet.readNodes()).validators;
      const pair = new Set([this.random.removeElement(kinds), this.random.removeElement(kinds)]);
      // A client's own validator is the likeliest target.
      const { validator } = (await this.gateway.gateway.send("GET", "/tuvalo/v1/status")).body;
      for (const kind of pair) {
        const anyIndex = this.random.drawBelow(this.#validators.length);
        const index = this.random.drawElement([validator, this.sdk.trader.getStatus().validator, anyIndex]) ?? anyIndex;
        this.printStep(`${kind}, index ${index}`);
        await this.#injectFault(kind, index, pair);
        await sleep(this.random.drawBelow(1000));
      }
      await this.#endFaults();
      await sleep(this.random.drawBelow(1500));
    }
    // A validator without its disk counts as faulty, so the next cycle must not empty another before this one votes.
    for (const { http_url: url } of this.#validators) {
      await waitUntil(`${url} is healthy`, () => fetchJson(`${url}/v1/health`));
    }
  }

  resumeValidators() {
    for (const index of this.#pausedIndexes) process.kill(this.#validators[index].pid, "SIGCONT");
    this.#pausedIndexes.clear();
  }

  async #injectFault(kind, index, pair) {
    if (kind === "kill gateway" && !pair.has("power loss")) await this.gateway.killGateway();
    if (kind === "power loss") await this.gateway.cutPower();
    if (kind === "restart SDK") this.sdkConnection = this.sdk.connect();
    if (kind === "kill" || kind === "empty disk") await this.#killValidator(index);
    if (kind === "kill all") await Promise.all(this.#validators.map((_, other) => this.#killValidator(other)));
    if (kind === "empty disk") await rm(this.#validators[index].data_dir, { recursive: true });
    if (kind === "pause" || kind === "halt") this.#pauseValidator(index);
    if (kind !== "halt") return;
    this.#pauseValidator((index + 1) % this.#validators.length);
    // P4: a client says that the chain has stopped.
    if (!pair.has("kill gateway") && !pair.has("power loss")) await this.gateway.gateway.waitForState("stalled");
    if (!pair.has("restart SDK")) {
      await waitUntil("the SDK is stalled", () => this.sdk.trader.getStatus().state === "stalled");
    }
  }

  #pauseValidator(index) {
    if (this.#killedIndexes.has(index)) return;
    process.kill(this.#validators[index].pid, "SIGSTOP");
    this.#pausedIndexes.add(index);
  }

  async #killValidator(index) {
    if (this.#killedIndexes.has(index)) return;
    const { pid } = this.#validators[index];
    process.kill(pid, "SIGKILL");
    this.#killedIndexes.add(index);
    this.#pausedIndexes.delete(index);
    await waitUntil(`process ${pid} has exited`, () => hasExited(pid));
  }

  async #endFaults() {
    this.printStep("resume and start all");
    for (const { index, pid } of this.#validators) {
      if (!this.#killedIndexes.delete(index) && (await hasExited(pid))) throw new Error(`validator ${index} exited`);
    }
    this.resumeValidators();
    const height = this.sdk.log.getHeight();
    await Promise.all([this.devnet.runCommand("start").then(() => this.gateway.connect()), this.sdkConnection]);
    await waitUntil("blocks resume", () => this.sdk.log.getHeight() > height + 10);
  }
}
