// Archives and pruning on a running devnet, through the command line and the HTTP API.
import assert from "node:assert/strict";
import { appendFile, cp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";
import { proveWithdrawal, runAsTrader } from "./harness/observations.js";

const groupHeightCount = 1024;
const timeoutMs = 600_000;

let devnet;
let nodes;
let fileServer;
let withdrawal;
/** While it is true, the file server changes one byte of each segment. */
let isServerFaulty = false;

const getPath = (...names) => join(devnet.directory, ...names);
const readStatus = async (node) => (await fetch(`${node.http_url}/v1/status`)).json();
const isHealthy = async (node) => (await fetch(`${node.http_url}/v1/health`)).ok;
const waitForStatus = (node, description, isExpected) =>
  waitUntil(description, async () => isExpected(await readStatus(node)), timeoutMs);

function runArchiveCommand(...options) {
  return runTuvaloToExit(["archive", ...options, "--genesis", getPath("genesis.toml")]);
}

/** The entries of trader 0, proven complete. */
async function readStatement(observer) {
  const keyPath = join(devnet.scratchDirectory, "viewer.key");
  await writeFile(keyPath, await devnet.runCommand("viewer-key", "--trader", 0), { mode: 0o600 });
  const options = ["--viewer-key-file", keyPath, "--url", observer.http_url, "--prove-complete", "--format", "csv"];
  return (await runTuvalo("history", ...options)).trim().split("\n");
}

/** Kills the node, such as "validator-1", calls `whileStopped`, and starts the node again. */
async function killAndRestart(name, whileStopped = () => {}) {
  const readNode = async () => {
    const { validators, observers } = await devnet.readNodes();
    return [...validators, ...observers].find((node) => node.log_file === getPath(name, "log"));
  };
  const { pid } = await readNode();
  process.kill(pid, "SIGKILL");
  await waitUntil(`${name} has exited`, async () => {
    const status = await readFile(`/proc/${pid}/status`, "utf8").catch(() => undefined);
    return status === undefined || /^State:\s+Z[^]*^Threads:\s+1$/m.test(status);
  });
  await whileStopped();
  await devnet.runCommand("start");
}

const restartWithEmptyDisk = (name) => killAndRestart(name, () => rm(getPath(name, "data"), { recursive: true }));

before(async () => {
  devnet = await Devnet.start(
    ...["--archive", "--observers", 2, "--traders", 10, "--markets", 2, "--proof-profile", "none"],
    ...["--epoch-blocks", 700, "--set", `history_retention_blocks=${groupHeightCount}`],
    ...["--set-chain", "block_interval_ms=10", "--set-chain", "parameters.evidence_window_blocks=40"],
  );
  nodes = await devnet.readNodes();
  fileServer = createServer(async (request, response) => {
    const file = await readFile(getPath("archive", request.url)).catch(() => undefined);
    if (file && isServerFaulty) file[file.length - 100] ^= 1;
    response.writeHead(file ? 200 : 404).end(file);
  });
  await new Promise((resolve) => fileServer.listen(0, "127.0.0.1", resolve));
  fileServer.url = `http://127.0.0.1:${fileServer.address().port}`;
  isServerFaulty = true;
  const tables = [fileServer.url, `${nodes.observers[0].http_url}/v1/archive`].map(
    (url) => `\n[[archives]]\nurl = "${url}"\n`,
  );
  await killAndRestart("validator-1", () => appendFile(getPath("validator-1", "config.toml"), tables.join("")));
  await runTuvalo("load", "--devnet", devnet.directory, "--rate", 200, "--duration", 2);
  withdrawal = await runAsTrader(devnet, 0, "withdraw", 5, "--destination", "ab".repeat(20));
});

after(async () => {
  await devnet.stop();
  fileServer.close();
  fileServer.closeAllConnections();
});

test("a validator prunes only what each of its archives returns intact", async () => {
  const [pruning, waiting] = nodes.validators;
  await waitForStatus(pruning, "validator 0 has pruned", (status) => status.first_height >= 2 * groupHeightCount);
  assert.equal((await readStatus(waiting)).first_height, 1);
  assert.equal((await fetch(`${waiting.http_url}/v1/blocks/1`)).status, 200);
  assert.match(await (await fetch(`${waiting.operator_url}/metrics`)).text(), /^tuvalo_archive_errors_total [1-9]/m);

  isServerFaulty = false;
  await waitForStatus(waiting, "validator 1 has pruned", (status) => status.first_height >= 2 * groupHeightCount);
  const response = await fetch(`${waiting.http_url}/v1/blocks/1`);
  assert.equal(response.status, 410);
  assert.ok((await response.json()).error.includes(fileServer.url));
  await waitUntil("validator 1 is healthy", () => isHealthy(waiting));
  assert.equal((await readStatus(waiting)).missing_history_blocks, 0);
});

test("a validator with an empty disk rejoins without the pruned history", async () => {
  const validator = nodes.validators[2];
  await restartWithEmptyDisk("validator-2");
  await waitUntil("it is healthy", () => isHealthy(validator), timeoutMs);
  await waitForStatus(
    validator,
    "it holds exactly its retention",
    (status) =>
      status.first_height > 1 &&
      status.history_start_height === status.first_height &&
      status.missing_history_blocks === 0,
  );
});

test("a new observer follows the head, rebuilds the rest, and serves the same statement", async () => {
  const [original, rebuilt] = nodes.observers;
  const expected = await readStatement(original);
  assert.ok(expected.length > 2);
  await restartWithEmptyDisk("observer-1");
  await waitForStatus(rebuilt, "it has all history", (status) => status.state === "live" && status.first_height === 1);
  assert.match(await readFile(getPath("observer-1", "log"), "utf8"), /earlier heights come from the archives/);
  assert.deepEqual((await readStatement(rebuilt)).slice(0, expected.length), expected);
});

test("a withdrawal at a pruned height is proven by the rebuilt observer", async () => {
  const [validator] = nodes.validators;
  await waitForStatus(validator, "the withdrawal is pruned", (status) => status.first_height > withdrawal.height + 40);
  await assert.rejects(proveWithdrawal(devnet, validator, withdrawal), /pruned here; ask an observer/);
  const path = join(devnet.scratchDirectory, "withdrawal.proof");
  await writeFile(path, await proveWithdrawal(devnet, nodes.observers[1], withdrawal), "base64");
  const report = await runTuvalo("withdrawal", "verify", path, "--genesis", getPath("genesis.toml"));
  assert.ok(report.includes(withdrawal.id));
});

test("an observer refuses segment requests beyond its queue, and still answers other reads", async () => {
  const url = nodes.observers[0].http_url;
  const readStatusCode = async (path) => {
    const response = await fetch(url + path);
    await response.body.cancel();
    return response.status;
  };
  const requests = Array.from({ length: 150 }, () => readStatusCode("/v1/archive/000000/000000001024.segment"));
  assert.equal(await readStatusCode("/v1/blocks/1"), 200);
  assert.deepEqual(new Set(await Promise.all(requests)), new Set([200, 503]));
});

test("a copy of the files is a backup, which verify checks and copy repairs", async () => {
  const backup = join(devnet.scratchDirectory, "backup");
  await cp(getPath("archive"), backup, { recursive: true, filter: (path) => !path.endsWith(".tmp") });
  const nodeOptions = ["--url", nodes.observers[0].http_url];
  for (const archive of [backup, fileServer.url, `${nodes.observers[1].http_url}/v1/archive`])
    assert.match((await runArchiveCommand("verify", archive)).output, /^Verified heights 1 to \d+ of chain/);

  const names = (await readdir(join(backup, "000000"))).sort();
  await rm(join(backup, "000000", names[1]));
  assert.match((await runArchiveCommand("verify", backup)).errors, /has a gap: it lacks 000000\/000000001024/);
  await writeFile(join(backup, "000000", names[0]), "damaged");
  const damaged = await runArchiveCommand("verify", backup, ...nodeOptions);
  assert.equal(damaged.exitCode, 1);
  assert.match(damaged.errors, /000000000001.segment is damaged/);
  assert.equal((await runArchiveCommand("copy", fileServer.url, "--output", backup)).exitCode, 0);
  assert.equal((await runArchiveCommand("verify", backup, ...nodeOptions)).exitCode, 0);
});

test("validators that are killed while they archive and prune lose no height", async () => {
  const firstHeight = (await readStatus(nodes.validators[0])).first_height;
  for (let round = 0; (await readStatus(nodes.validators[0])).first_height < firstHeight + 2048; ++round) {
    const name = `validator-${1 + (round % 3)}`;
    await killAndRestart(name);
    await waitUntil(`${name} is healthy`, () => isHealthy(nodes.validators[1 + (round % 3)]), timeoutMs);
  }
  for (const validator of nodes.validators) {
    const { exitCode, errors } = await runArchiveCommand("verify", getPath("archive"), "--url", validator.http_url);
    assert.equal(exitCode, 0, errors);
  }
});
