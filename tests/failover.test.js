// A second process with a validator's keys, and failover to it, on a running devnet.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { Devnet, tuvaloProgram, waitUntil } from "./harness/devnet.js";

const refusalPattern = /connected to another process with this consensus key/;

const readJson = async (url) => (await fetch(url)).json();
const isVoting = async (url) => (await readJson(`${url}/v1/status`)).is_voting;

async function startDevnet(context, ...options) {
  const devnet = await Devnet.start(
    "--traders",
    2,
    "--markets",
    1,
    "--observers",
    0,
    "--proof-profile",
    "none",
    ...options,
  );
  context.after(async () => {
    await devnet.stopStandby?.();
    await devnet.stop();
  });
  return { devnet, validators: (await devnet.readNodes()).validators };
}

/** Starts a process with the keys of `validator`, on the same ports of another loopback address. */
async function startStandby(devnet, validator, hasCopyOfData) {
  const directory = join(devnet.directory, "standby");
  const moveHost = (text) => text.replaceAll("127.0.0.1", "127.0.0.2");
  await cp(join(validator.data_dir, "../keys"), join(directory, "keys"), { recursive: true });
  if (hasCopyOfData) await cp(join(validator.data_dir, "safety"), join(directory, "data/safety"));
  const configPath = join(directory, "config.toml");
  await writeFile(configPath, moveHost(await readFile(validator.config_file, "utf8")));
  const child = spawn(tuvaloProgram, ["validator", "--config", configPath]);
  const standby = { url: moveHost(validator.http_url), log: "", exit: once(child, "close") };
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (text) => (standby.log += text));
  devnet.stopStandby = () => {
    child.kill("SIGKILL");
    return standby.exit;
  };
  return standby;
}

/** Waits for 100 more blocks, by which evidence would have been executed. */
async function assertNobodyIsSlashed(witness) {
  const readStaking = () => readJson(`${witness.http_url}/v1/staking`);
  const { height } = await waitUntil("the state is readable", async () => {
    const staking = await readStaking();
    return staking.height && staking;
  });
  const staking = await waitUntil("100 blocks have passed", async () => {
    const newest = await readStaking();
    return newest.height >= height + 100 && newest;
  });
  assert.equal(staking.totals_micro_usd.slashed, 0);
}

for (const hasCopyOfData of [false, true]) {
  test(`a second process with ${hasCopyOfData ? "a copied safety record" : "an empty disk"} never signs`, async (context) => {
    const { devnet, validators } = await startDevnet(context);
    const standby = await startStandby(devnet, validators[1], hasCopyOfData);
    const [exitCode] = await standby.exit;
    assert.equal(exitCode, 1);
    assert.match(standby.log, refusalPattern);
    assert.doesNotMatch(standby.log, /, voting/);
    await waitUntil("the first process votes", () => isVoting(validators[1].http_url));
    await assertNobodyIsSlashed(validators[0]);
  });
}

test("a standby takes over from a silent host, whose process stops when it returns", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  process.kill(validators[1].pid, "SIGSTOP");
  let standby;
  try {
    standby = await startStandby(devnet, validators[1], false);
    await waitUntil("the standby is healthy", async () => (await fetch(`${standby.url}/v1/health`)).ok);
  } finally {
    process.kill(validators[1].pid, "SIGCONT");
  }
  await waitUntil("the old process has stopped", async () =>
    refusalPattern.test(await readFile(validators[1].log_file, "utf8")),
  );
  await assertNobodyIsSlashed(validators[0]);

  // With another validator down, every quorum needs the standby.
  await devnet.runCommand("down", "--validator", 2);
  await assertNobodyIsSlashed(validators[0]);
});

/** Calls `action` while the processes of `validators` are stopped by SIGSTOP. */
async function runWhilePaused(validators, action) {
  for (const { pid } of validators) process.kill(pid, "SIGSTOP");
  try {
    return await action();
  } finally {
    for (const { pid } of validators) process.kill(pid, "SIGCONT");
  }
}

async function startVotingStandby(devnet, validator) {
  const standby = await startStandby(devnet, validator, false);
  await waitUntil("the standby votes", () => isVoting(standby.url));
  return standby;
}

test("a replaced process stops even if the standby has stopped before it returns", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  const [witness, replaced] = validators;
  await runWhilePaused([replaced], async () => {
    await startVotingStandby(devnet, replaced);
    await devnet.stopStandby();
  });
  await waitUntil("the old process has logged the refusal", async () =>
    refusalPattern.test(await readFile(replaced.log_file, "utf8")),
  );
  await waitUntil("it votes after a restart", async () => {
    await devnet.runCommand("start");
    return isVoting(replaced.http_url);
  });
  await devnet.runCommand("down", "--validator", 2);
  await assertNobodyIsSlashed(witness);
});
