// What commands report when a file holds the effect of a run.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { open } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvalo, tuvaloProgram } from "./harness/devnet.js";
import { proveWithdrawal, readStatement, runAsTrader, waitForBlock } from "./harness/observations.js";

const epochBlocks = 60;
let devnet, observer;

before(async () => {
  const options = ["--traders", 1, "--markets", 1, "--proof-profile", "none", "--epoch-blocks", epochBlocks];
  devnet = await Devnet.start("--validators", 1, ...options);
  [observer] = (await devnet.readNodes()).observers;
  await waitForBlock(observer, 3 * epochBlocks);
});
after(() => devnet.stop());

test("C50: a state file that lacks early epochs needs its --from-epoch on each run", async () => {
  const stateFile = join(devnet.scratchDirectory, "history.state");
  const readHistory = (...options) => readStatement(devnet, observer, 0, "--state-file", stateFile, ...options);
  await readHistory("--from-epoch", 2);
  await assert.rejects(readHistory(), /starts at epoch 2, not 1: pass --from-epoch 2/);
  await readHistory("--from-epoch", 2);
});

test("C51: a verification that spends a withdrawal and cannot print it exits with 3", async (context) => {
  const withdrawal = await runAsTrader(devnet, 0, "withdraw", 10, "--destination", "11".repeat(20));
  await proveWithdrawal(devnet, observer, withdrawal);
  const proofFile = join(devnet.scratchDirectory, "proof");
  const command = ["withdrawal", "verify", proofFile, "--genesis", join(devnet.directory, "genesis.toml")];
  const spendCommand = [...command, "--spent-dir", join(devnet.scratchDirectory, "spent")];
  const fullDevice = await open("/dev/full", "w");
  context.after(() => fullDevice.close());
  const child = spawn(tuvaloProgram, spendCommand, { stdio: ["ignore", fullDevice.fd, "ignore"] });
  assert.deepEqual(await once(child, "exit"), [3, null]);
  await assert.rejects(runTuvalo(...spendCommand), /already used/);
  assert.match(await runTuvalo(...command), new RegExp(withdrawal.id));
});

test("C96: an order whose result cannot be printed names its id", async (context) => {
  const fullDevice = await open("/dev/full", "w");
  context.after(() => fullDevice.close());
  const order = ["order", "place", "buy", "0.001", "BTCUSDC", "--price", "market", "--id", "4711"];
  const child = spawn(tuvaloProgram, [...order, "--devnet", devnet.directory, "--trader", "0"], {
    stdio: ["ignore", fullDevice.fd, "pipe"],
  });
  const [errors, [exitCode]] = await Promise.all([child.stderr.toArray(), once(child, "exit")]);
  assert.match(errors.join(""), /"id":"4711"/);
  assert.equal(exitCode, 3);
});
