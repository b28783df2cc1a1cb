// What a node's HTTP endpoints say when it cannot give the requested answer.
import assert from "node:assert/strict";
import { open, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runProgram, tuvaloProgram, waitUntil } from "./harness/devnet.js";
import { callOperator, fetchJson } from "./harness/observations.js";

let devnet, validators, observers;

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", 2, "--proof-profile", "none");
  ({ validators, observers } = await devnet.readNodes());
});
after(() => devnet.stop());

/** Resolves to the first reply of the validator's operator listener to /v1/deposits. */
function callDeposits(validator, body) {
  return waitUntil("it answers", () => callOperator(devnet, validator, "/v1/deposits", body));
}

function waitUntilHealthy(validator) {
  return waitUntil("it is healthy", () => fetchJson(`${validator.http_url}/v1/health`));
}

test("a listed endpoint answers the wrong method with 405", async () => {
  const requests = [
    ...["/v1/status", "/metrics", "/v1/markets"].map((path) => ["POST", validators[0].http_url + path]),
    ...["/v1/records", "/v1/raw/absence"].map((path) => ["GET", validators[0].http_url + path]),
    ...["/v1/health", "/metrics", "/"].map((path) => ["POST", observers[0].http_url + path]),
  ];
  for (const [method, url] of requests) assert.equal((await fetch(url, { method })).status, 405, `${method} ${url}`);
  assert.equal((await callOperator(devnet, validators[0], "/v1/oracle")).status, 405);
});

test("a node refuses a limit on open files that its clients could use up", async () => {
  for (const [role, node] of Object.entries({ validator: validators[0], observer: observers[0] })) {
    const command = ["-c", 'ulimit -n 1024 && exec "$@"', "sh", tuvaloProgram, role, "--config", node.config_file];
    await assert.rejects(runProgram("sh", command), /the limit on open files is 1024, expected at least 4096/);
  }
});

test("a validator refuses the body directory of a running observer", async () => {
  await devnet.runCommand("down", "--validator", 3);
  const path = `${validators[3].config_file}.shared`;
  const setting = `body_directory = "${observers[0].data_dir}/bodies"\n`;
  await writeFile(path, setting + (await readFile(validators[3].config_file, "utf8")));
  const started = runProgram(tuvaloProgram, ["validator", "--config", path], { timeout: 60_000 });
  await assert.rejects(started, /bodies is in use by process/);
});

test("a deposit queue with no intact copy is reported until the operator acknowledges it", async () => {
  const validator = validators[3];
  await devnet.runCommand("down", "--validator", 3);
  for (const name of ["deposits", "deposits-copy"]) await writeFile(join(validator.data_dir, name), "damaged");
  await devnet.runCommand("start");
  await waitUntil("it votes and has its history", async () => {
    const status = await fetchJson(`${validator.http_url}/v1/status`);
    return status?.state === "live" && status.is_voting && !status.is_backfilling;
  });
  assert.equal((await fetch(`${validator.http_url}/v1/health`)).status, 503);
  assert.match((await callDeposits(validator)).body.error, /deposits-damaged/);
  await rm(join(validator.data_dir, "deposits-damaged"));
  await waitUntilHealthy(validator);
});

test("a height that no validator holds is reported, and comes back from the observer in bootstrap_url", async () => {
  await Promise.all(validators.map(waitUntilHealthy));
  await waitUntil("the observer has block 2", () => fetchJson(`${observers[0].http_url}/v1/blocks/2`));
  await waitUntil("block 2 is below two snapshots", () => fetchJson(`${validators[0].http_url}/v1/blocks/260`));
  await devnet.runCommand("down");
  for (const validator of validators) {
    const file = await open(join(validator.data_dir, "results/blocks/000000000000.heights"), "r+");
    await file.write(Buffer.alloc(32), 0, 32, 3 * 32); // the index entry of height 2
    await file.close();
  }
  await devnet.runCommand("start");
  await waitUntil("the gap is reported", async () => {
    const status = await fetchJson(`${validators[0].http_url}/v1/health`);
    return status?.missing_history_blocks === 1 && status.history_start_height === 3;
  });
  await devnet.runCommand("down", "--validator", 1);
  await devnet.runCommand("start", "--set", `validator:bootstrap_url="${observers[0].http_url}"`);
  await waitUntil("block 2 is back", () => fetchJson(`${validators[0].http_url}/v1/blocks/2`));
});

test("a validator without the chain's state takes no deposit", async () => {
  const validator = validators[3];
  await devnet.runCommand("down");
  await rm(validator.data_dir, { recursive: true });
  await devnet.runCommand("start", "--validator", 3);
  const request = { deposits: [{ id: 5_000, target: "insurance_fund", amount: 9 }] };
  assert.equal((await callDeposits(validator, request)).status, 503);
  await devnet.runCommand("start");
  await waitUntil("it takes the deposit", async () => (await callDeposits(validator, request)).status === 200);
});
