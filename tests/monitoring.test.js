// The files of deploy/, and `tuvalo status`, against a running devnet.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runProgram, runTuvaloToExit, sourceDirectory, waitUntil } from "./harness/devnet.js";

const runPromtool = (...options) => runProgram(join(sourceDirectory, "build/tools/promtool"), options);
const getDeployPath = (name) => join(sourceDirectory, "deploy", name);
const readDeployFile = (name) => readFile(getDeployPath(name), "utf8");
const findMatches = (text, pattern) => [...new Set(text.match(pattern))].sort();

let devnet;
let nodes;

before(async () => {
  devnet = await Devnet.start("--stakes", "3,3,2,2", "--traders", 2, "--markets", 3, "--proof-profile", "none");
  nodes = await devnet.readNodes();
});
after(() => devnet.stop());

const fetchMetrics = async (node) => (await fetch(`${node.operator_url ?? node.http_url}/metrics`)).text();

/** Runs `tuvalo status` until it exits with `exitCode`, and returns its standard output. */
async function waitForStatus(exitCode, ...options) {
  const result = await waitUntil(`status exits with ${exitCode}`, async () => {
    const attempt = await runTuvaloToExit(["status", "--url", nodes.observers[0].http_url, ...options]);
    return attempt.exitCode === exitCode && attempt;
  });
  return result.output;
}

test("promtool accepts the configuration, and every alert passes its test", async () => {
  await runPromtool("check", "config", getDeployPath("prometheus/prometheus.yml"));
  await runPromtool("test", "rules", getDeployPath("prometheus/alerts_test.yml"));
  assert.deepEqual(
    findMatches(await readDeployFile("prometheus/alerts_test.yml"), /(?<=alertname: )\w+/g),
    findMatches(await readDeployFile("prometheus/alerts.yml"), /(?<=alert: )\w+/g),
  );
});

test("every query of the dashboard is valid PromQL", async () => {
  const { panels } = JSON.parse(await readDeployFile("grafana/validators.json"));
  const rules = panels
    .flatMap((panel) => panel.targets)
    .map(({ expr }, index) => ({ record: `query_${index}`, expr: expr.replaceAll("$__rate_interval", "1m") }));
  const path = join(devnet.scratchDirectory, "rules.json");
  await writeFile(path, JSON.stringify({ groups: [{ name: "dashboard", rules }] }));
  assert.match(await runPromtool("check", "rules", path), new RegExp(`${rules.length} rules found`));
});

test("running nodes export every metric and label value that the alerts and the dashboard name", async () => {
  const metrics = await fetchMetrics(nodes.validators[0]);
  const alerts = await readDeployFile("prometheus/alerts.yml");
  const names = findMatches(alerts + (await readDeployFile("grafana/validators.json")), /\b(tuvalo|process)_\w+/g);
  assert.ok(names.length > 20);
  for (const name of names) assert.match(metrics, new RegExp(`^${name}[ {]`, "m"));
  for (const [, label, values] of alerts.matchAll(/(reason|stage)=~?"([^"]+)"/g)) {
    for (const value of values.split("|")) assert.ok(metrics.includes(`${label}="${value}"`), value);
  }
  assert.match(metrics, /^tuvalo_oracle_fed_markets 3$/m);
  assert.match(await fetchMetrics(nodes.observers[0]), /^tuvalo_finalized_age_seconds /m);
});

test("the start time of each kind of node is constant", async () => {
  for (const node of [nodes.validators[0], nodes.observers[0]]) {
    const first = await fetchMetrics(node);
    const readValue = (metrics, name) => Number(new RegExp(`^tuvalo_${name} (\\S+)`, "m").exec(metrics)[1]);
    const later = await waitUntil("the metrics are of a later height", async () => {
      const metrics = await fetchMetrics(node);
      return readValue(metrics, "finalized_height") > readValue(first, "finalized_height") && metrics;
    });
    assert.ok(readValue(first, "start_time_seconds") > 0);
    assert.equal(readValue(later, "start_time_seconds"), readValue(first, "start_time_seconds"));
  }
});

test("only the operator listener exports the verification capacity, which shows bundle counts", async () => {
  assert.match(await fetchMetrics(nodes.validators[0]), /^tuvalo_verification_capacity [1-9]/m);
  const publicMetrics = await (await fetch(`${nodes.validators[0].http_url}/metrics`)).text();
  assert.match(publicMetrics, /^tuvalo_checked_orders_total /m);
  assert.doesNotMatch(publicMetrics, /verification_capacity/);
});

test("status tells a healthy, a degraded and a halted chain apart", async () => {
  const table = await waitForStatus(0);
  assert.match(table, /health +healthy/);
  assert.match(table, /^ +2 +validator-002 +127\.0\.0\.1:\d+ +20\.0% +live +yes +\d+/m);

  await devnet.runCommand("down", "--validator", 3);
  const degraded = JSON.parse(await waitForStatus(3, "--json"));
  assert.equal(degraded.health, "degraded");
  assert.equal(degraded.voting_stake_share, 0.8);
  assert.equal(degraded.validators[3].state, "unreachable");
  await waitUntil("a fifth of stake is unreachable", async () =>
    /^tuvalo_reachable_stake_ratio 0\.8/m.test(await fetchMetrics(nodes.validators[0])),
  );

  await devnet.runCommand("down", "--validator", 2);
  const halted = await waitForStatus(4);
  assert.match(halted, /health +halted/);
  assert.match(halted, /2 of 4 validators, 60\.0% of stake/);

  const unreachable = await runTuvaloToExit(["status", "--url", nodes.validators[3].http_url]);
  assert.equal(unreachable.exitCode, 1);
  assert.match(unreachable.errors, /cannot read the validator set/);

  await devnet.runCommand("start");
  await waitForStatus(0);
});
