// The HTTP APIs and the command line refuse what they would otherwise ignore or misread.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvalo, runTuvaloToExit } from "./harness/devnet.js";
import { callOperator, runAsTrader } from "./harness/observations.js";

let devnet;
let validator;
let observer;

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", 1, "--proof-profile", "none");
  const nodes = await devnet.readNodes();
  [validator, observer] = [nodes.validators[0], nodes.observers[0]];
});
after(() => devnet.stop());

async function assertRefused(url, pattern) {
  const response = await fetch(url);
  assert.equal(response.status, 400, url);
  assert.match((await response.json()).error, pattern, url);
}

test("C56: every documented endpoint refuses an unknown parameter by name", async () => {
  const manual = await readFile(join(import.meta.dirname, "../docs/http-api.md"), "utf8");
  const rows = [...manual.matchAll(/^\| `GET (\/[^`?]+)[^|]*\| (both|validators|observers)/gm)];
  assert.ok(rows.length > 15);
  for (const [, path, roles] of rows) {
    for (const node of { both: [validator, observer], validators: [validator], observers: [observer] }[roles])
      await assertRefused(`${node.http_url}${path.replace("{height}", 1)}?limit=1`, /unknown parameter "limit"/);
  }
  await assertRefused(`${observer.http_url}/v1/raw/results?from=1&from=2`, /from is repeated/);
  await assertRefused(`${observer.http_url}/v1/raw/results?from=1&outputs=2`, /outputs must be 0 or 1/);
  const { status, body } = await callOperator(devnet, validator, "/v1/deposits?dry_run=1", { deposits: [] });
  assert.equal(status, 400);
  assert.match(body.error, /unknown parameter "dry_run"/);
});

test("C56: a trace's header refuses an unknown field, and a line a repeated key", async () => {
  const market = {
    market: 0,
    initial_price: 100,
    tick_lot_value: 1e6,
    initial_margin_bps: 1000,
    maintenance_margin_bps: 500,
  };
  const header = { type: "header", version: 1, traders: 2, initial_balance: 1e9, markets: [market] };
  const path = join(devnet.scratchDirectory, "trace.jsonl");
  await writeFile(path, `${JSON.stringify({ ...header, taker_fee_ppm: 500 })}\n`);
  assert.match((await runTuvaloToExit(["replay", path])).errors, /line 1: field "taker_fee_ppm" is unknown/);
  await writeFile(path, `${JSON.stringify(header)}\n{"time_us":0,"type":"deposit","trader":0,"amount":1,"amount":2}\n`);
  assert.match((await runTuvaloToExit(["replay", path])).errors, /line 2: an object repeats a key/);
});

test("X52: a deposit to an account id with one wrong character is refused", async () => {
  const { account } = await runAsTrader(devnet, 0, "balance");
  const mistyped = account.slice(0, 12) + (account[12] === "2" ? "3" : "2") + account.slice(13);
  for (const [text, pattern] of [
    [mistyped, /checksum does not match/],
    ["ab".repeat(16), /hexadecimal form has no checksum/],
  ]) {
    const deposits = [{ id: 5_000, account: text, amount: 1 }];
    const { status, body } = await callOperator(devnet, validator, "/v1/deposits", { deposits });
    assert.equal(status, 400);
    assert.match(body.error, pattern);
    const { errors } = await runTuvaloToExit(["devnet", "deposit", 1, "--dir", devnet.directory, "--account", text]);
    assert.match(errors, pattern);
  }
  assert.match(await devnet.runCommand("deposit", 1, "--account", account), RegExp(`to account ${account}\n`));
  const operatorId = await runTuvalo("stake", "id", "--keys", join(devnet.directory, "validator-0/keys"));
  assert.match(operatorId, /^tuvalo1\w{32}\n$/);
  assert.ok((await (await fetch(`${validator.http_url}/v1/staking`)).text()).includes(operatorId.trim()));
});

test(
  "X52: a deposit to an account id with the target operator_balance is refused",
  { todo: "X52: operator ids and account ids have one form" },
  async () => {
    const { account } = await runAsTrader(devnet, 0, "balance");
    const deposits = [{ id: 5_001, target: "operator_balance", account, amount: 1 }];
    const { status } = await callOperator(devnet, validator, "/v1/deposits", { deposits });
    assert.equal(status, 400);
  },
);
