// A chain on protocol version 4 takes a rolling install and a vote under load. TUVALO_PREVIOUS_PROGRAM names the binary
// of release 0.6.0 that starts it. Without that variable, this release starts it.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { Devnet, runProgram, runTuvalo, tuvaloProgram, waitUntil } from "../harness/devnet.js";
import { fetchJson, readBlocks, runAsOperator } from "../harness/observations.js";

const previousProgram = process.env.TUVALO_PREVIOUS_PROGRAM ?? tuvaloProgram;

test("a chain of version 4 reaches version 5 with one validator dead, and replays its old blocks", async (context) => {
  const devnet = new Devnet();
  devnet.scratchDirectory = await mkdtemp(join(tmpdir(), "tuvalo-test-"));
  devnet.directory = join(devnet.scratchDirectory, "devnet");
  const options = ["--dir", devnet.directory, "--traders", 50, "--markets", 2, "--proof-profile", "none"];
  const settings = ["protocol_version=4", "parameters.governance_delay_blocks=60"];
  await runProgram(previousProgram, ["devnet", "up", ...options, ...settings.flatMap((text) => ["--set-chain", text])]);
  context.after(() => devnet.stop());
  const { validators, observers } = await devnet.readNodes();
  const waitUntilHealthy = (node) => waitUntil("the node is healthy", () => fetchJson(`${node.http_url}/v1/health`));
  const waitForStaking = (description, isExpected) =>
    waitUntil(description, async () => {
      const staking = await fetchJson(`${validators[0].http_url}/v1/staking`);
      return staking !== undefined && isExpected(staking) && staking;
    });

  const historyPath = join(devnet.scratchDirectory, "history");
  const loadOptions = ["--profile", "cascade", "--rate", 300, "--duration", 30, "--history", historyPath];
  const load = spawn(tuvaloProgram, ["load", "--devnet", devnet.directory, ...loadOptions].map(String), {
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => load.kill());
  const loadEnd = once(load, "close");
  let loadOutput = "";
  load.stdout.on("data", (text) => (loadOutput += text));
  await waitUntil("the load has started", () => /^started$/m.test(loadOutput));
  for (const validator of validators) {
    await devnet.runCommand("down", "--validator", validator.index);
    await devnet.runCommand("start", "--validator", validator.index);
    await waitUntilHealthy(validator);
  }
  process.kill(observers[0].pid, "SIGKILL");
  const supported = await waitForStaking("every validator supports version 5", ({ operators }) =>
    operators.every((entry) => entry.supported_protocol_version === 5),
  );
  assert.equal(supported.protocol_version, 4);

  await devnet.runCommand("down", "--validator", 3);
  for (const index of [0, 1, 2]) await runAsOperator(devnet, index, "vote", "upgrade", "--protocol-version", 5);
  const { height } = await waitForStaking("version 5 has started", (staking) => staking.protocol_version === 5);
  assert.deepEqual(await loadEnd, [0, null]);
  const report = JSON.parse(loadOutput.trim().split("\n").at(-1));
  context.diagnostic(`version 5 from about height ${height}: ${JSON.stringify(report)}`);
  assert.ok(report.finalized > 0);
  assert.equal(report.unresolved, 0);

  await rm(join(validators[3].data_dir, "snapshots"), { recursive: true });
  await devnet.runCommand("start");
  const blocks = await readBlocks(validators[0], height);
  for (const node of [validators[3], observers[0]]) {
    await waitUntilHealthy(node);
    assert.deepEqual(await readBlocks(node, height), blocks);
  }
  const metrics = await (await fetch(`${validators[3].http_url}/metrics`)).text();
  assert.match(metrics, /^tuvalo_result_mismatches_total 0$/m);
  await runTuvalo("check", "--devnet", devnet.directory, "--history", historyPath);
});
