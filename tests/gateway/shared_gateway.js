// A gateway process that serves the accounts of a directory.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdir, readdir, readFile, readlink, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { runTuvalo, tuvaloProgram, waitUntil } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";

export class SharedGateway {
  static async create(devnet, extraSettings = "") {
    const shared = new SharedGateway();
    shared.devnetDirectory = devnet.directory;
    shared.directory = join(devnet.directory, "shared-gateway");
    await mkdir(join(shared.directory, "keys"), { recursive: true });
    const settings = `genesis_file = "../genesis.toml"
accounts_directory = "keys"
data_directory = "data"
listen = "127.0.0.1:0"
${extraSettings}`;
    await writeFile(join(shared.directory, "gateway.toml"), settings);
    return shared;
  }

  async start({ openFileLimit } = {}) {
    const command = [tuvaloProgram, "gateway", "--config", join(this.directory, "gateway.toml")];
    if (openFileLimit) command.unshift("prlimit", `--nofile=${openFileLimit}`);
    this.process = spawn(command[0], command.slice(1));
    this.exited = once(this.process, "exit");
    this.log = "";
    for (const output of [this.process.stdout, this.process.stderr]) output.on("data", (text) => (this.log += text));
    this.url = `http://${(await this.waitForLog(/listens on (\S+)/))[1]}`;
  }

  /** Resolves to the exit code. */
  async stop(signal = "SIGTERM") {
    this.process.kill(signal);
    return (await this.exited)[0];
  }

  waitForLog(pattern) {
    return waitUntil(`the log matches ${pattern}`, () => this.log.match(pattern));
  }

  async listOpenFiles() {
    const directory = `/proc/${this.process.pid}/fd`;
    return Promise.all((await readdir(directory)).map((name) => readlink(join(directory, name)).catch(() => "")));
  }

  getKeyPath(name) {
    return join(this.directory, "keys", `${name}.key`);
  }

  getDataPath(name, path = "") {
    return join(this.directory, "data/accounts", name, path);
  }

  addTrader(name, traderIndex) {
    const options = ["--dir", this.devnetDirectory, "--trader", traderIndex, "--output", this.getKeyPath(name)];
    return runTuvalo("devnet", "trader-key", ...options);
  }

  async removeAccount(name) {
    const logLength = this.log.length;
    await rm(this.getKeyPath(name));
    await waitUntil(`${name} is closed`, () => this.log.includes(`account ${name} is closed`, logLength));
  }

  async readAccount(name) {
    const text = await waitUntil(`${name} has credentials`, () =>
      readFile(this.getDataPath(name, "credentials.toml"), "utf8").catch(() => ""),
    );
    const getValue = (key) => text.match(new RegExp(`${key} = ['"](\\w+)`))[1];
    return new Gateway({ url: this.url, api_key: getValue("api_key"), api_secret: getValue("api_secret") });
  }

  /** Returns a client with the account's credentials, once the account is live. */
  async connectTo(name) {
    const account = await this.readAccount(name);
    await waitUntil(`${name} is live`, async () => {
      const { body } = await account.send("GET", "/tuvalo/v1/status");
      return body.state === "live" && "has_missing_orders" in body;
    });
    return account;
  }
}
