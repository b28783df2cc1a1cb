// A chain moves to a later protocol version under load. tuvalo-next is this program with one more supported version.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { connectTrader, readKeys } from "../../sdk/typescript/test/support.js";
import { Devnet, runProgram, runTuvaloToExit, tuvaloProgram, waitUntil } from "../harness/devnet.js";
import { fetchJson, runAsOperator, waitForBlock } from "../harness/observations.js";

const UNSUPPORTED = /runs protocol version 6, but .* supports up to version 5/;
const runNext = (...commandArguments) => runProgram(`${tuvaloProgram}-next`, commandArguments);

function waitForStaking(validator, description, isExpected) {
  return waitUntil(description, async () => {
    const staking = await fetchJson(`${validator.http_url}/v1/staking`);
    return staking !== undefined && isExpected(staking) && staking;
  });
}

async function upgradeValidator(devnet, validator) {
  await devnet.runCommand("down", "--validator", validator.index);
  await runNext("devnet", "start", "--dir", devnet.directory, "--validator", validator.index);
  await waitForStaking(validator, "the chain knows the validator's version", ({ operators }) =>
    operators.some((entry) => entry.index === validator.index && entry.supported_protocol_version === 6),
  );
  await waitUntil("the validator is healthy", () => fetchJson(`${validator.http_url}/v1/health`));
}

async function expectVersionExit(role, { pid, config_file: configFile }) {
  await waitUntil(
    `the old ${role} has exited`,
    async () => !/\) [^Z]/.test(await readFile(`/proc/${pid}/stat`, "utf8").catch(() => "")),
  );
  const restarted = await runTuvaloToExit([role, "--config", configFile]);
  assert.equal(restarted.exitCode, 1);
  assert.match(restarted.errors, UNSUPPORTED);
}

test("a version that is voted in starts once a quorum supports it, and the other nodes stop", async (context) => {
  const options = ["--traders", 20, "--markets", 2, "--proof-profile", "none", "--snapshot-blocks", 20];
  const devnet = await Devnet.start(...options, "--set-chain", "parameters.governance_delay_blocks=60");
  context.after(() => devnet.stop());
  const { validators, observers } = await devnet.readNodes();
  const url = validators[0].http_url;
  const vote = (index) => runAsOperator(devnet, index, "vote", "upgrade", "--protocol-version", 6);

  for (const validator of validators.slice(0, 3)) await upgradeValidator(devnet, validator);
  const status = JSON.parse((await runTuvaloToExit(["status", "--url", url, "--json"])).output);
  assert.equal(status.protocol_version, 5);
  assert.deepEqual(
    status.validators.map((entry) => entry.supported_protocol_version),
    [6, 6, 6, 5],
  );

  const oldTrader = await connectTrader(context, devnet, await readKeys(devnet, 0));
  const gateway = JSON.parse(await devnet.runCommand("gateway", "--trader", 0));
  const historyPath = join(devnet.scratchDirectory, "history");
  const load = runNext("load", "--devnet", devnet.directory, "--rate", 200, "--duration", 7, "--history", historyPath);
  await Promise.all([0, 1, 2].map(vote));
  const staking = await waitForStaking(validators[0], "version 6 has started", (reply) => reply.protocol_version === 6);
  const report = JSON.parse((await load).trim().split("\n").at(-1));
  assert.ok(report.finalized > 0);
  assert.equal(report.unresolved, 0);

  let first = await waitForBlock(validators[0], staking.height);
  let last = first;
  while (last.epoch === staking.epoch) [first, last] = [last, await waitForBlock(validators[0], last.height - 1)];
  context.diagnostic(`${first.time_ms - last.time_ms} ms between the last old block and the first new one`);

  for (const [role, node] of Object.entries({ validator: validators[3], observer: observers[0] })) {
    await waitUntil(`the old ${role} has named the cause`, async () =>
      UNSUPPORTED.test(await readFile(node.log_file, "utf8")),
    );
    await expectVersionExit(role, node);
  }
  await expectVersionExit("gateway", gateway);

  await waitUntil("the old SDK has stopped", () => oldTrader.getStatus().state === "closed");
  await assert.rejects(async () => oldTrader.readAccount(), UNSUPPORTED);

  await waitForBlock(validators[0], first.height + 60);
  await devnet.runCommand("down", "--validator", 0);
  await runNext("devnet", "start", "--dir", devnet.directory);
  for (const node of [validators[0], validators[3], observers[0]]) {
    await waitUntil("the upgraded node is healthy", () => fetchJson(`${node.http_url}/v1/health`));
  }
  const loads = [...(await readFile(validators[0].log_file, "utf8")).matchAll(/loaded the state of height (\d+)/g)];
  assert.ok(Number(loads.at(-1)[1]) >= first.height, "a snapshot of the new version loads");
  await runNext("check", "--devnet", devnet.directory, "--history", historyPath);
});
