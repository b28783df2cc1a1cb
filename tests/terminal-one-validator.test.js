// A terminal that reaches one validator of a live chain.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { Devnet, runTuvaloToExit, waitUntil } from "./harness/devnet.js";

test("C39, C45: cancel-all succeeds, and one validator proves its read, the markets and the balance", async (context) => {
  const devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => devnet.stop());
  await devnet.runCommand("down");
  for (const index of [1, 2, 3]) {
    const path = join(devnet.directory, `validator-${index}`, "config.toml");
    await writeFile(path, (await readFile(path, "utf8")).replace(/^client = "[^:]*/m, 'client = "127.0.0.2'));
  }
  await devnet.runCommand("start");
  const runCommand = (...words) =>
    runTuvaloToExit([...words, "--json", "--devnet", devnet.directory, "--trader", 0, "--timeout", 120]);
  const { exitCode, output, errors } = await waitUntil("the cancel is not dropped", async () => {
    const result = await runCommand("order", "cancel-all", "--market", "BTCUSDC");
    return !/dropped/.test(result.errors) && result;
  });
  assert.equal(exitCode, 0, errors);
  // The list is null if the cancel overtook the read.
  assert.deepEqual(JSON.parse(output).cancelled_orders ?? [], []);
  assert.match((await runCommand("markets")).output, /BTCUSDC/);
  const balance = await runCommand("balance");
  assert.equal(balance.exitCode, 0, balance.errors);
});

test("C45, C70: cancel-all lists its orders, or none, without waiting for a heartbeat", async (context) => {
  // With over 256 accounts, an account has a heartbeat every 0.9 s, and the cancel waits only 0.1 s for its read.
  const devnet = await Devnet.start("--traders", 300, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => devnet.stop());
  const runCommand = async (trader, ...words) => {
    const { exitCode, output, errors } = await waitUntil("the action is not dropped", async () => {
      const options = ["--json", "--devnet", devnet.directory, "--trader", trader, "--timeout", 120];
      const result = await runTuvaloToExit([...words, ...options]);
      return !/dropped/.test(result.errors) && result;
    });
    assert.equal(exitCode, 0, errors);
    return JSON.parse(output);
  };
  const [{ oracle_price: price }] = (await runCommand(0, "markets")).markets;
  for (const trader of [0, 1, 2]) {
    await runCommand(trader, "order", "place", "buy", 0.01, "BTCUSDC", "--price", price);
    assert.equal((await runCommand(trader, "order", "cancel-all")).cancelled_orders.length, 1);
  }
  let trader = 3;
  // A read that waits for a heartbeat precedes one cancel in five. On a loaded machine any read can be overtaken.
  let emptyListCount = 0;
  await waitUntil("6 lists in a row are empty and not null", async () => {
    const { cancelled_orders: orders } = await runCommand(trader++ % 300, "order", "cancel-all");
    assert.deepEqual(orders ?? [], []);
    emptyListCount = orders === null ? 0 : emptyListCount + 1;
    return emptyListCount === 6;
  });
});

test("C62: if the only validator that answers has restarted in a halt, the error has its height and age", async (context) => {
  const devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => devnet.stop());
  await devnet.runCommand("down");
  await devnet.runCommand("start", "--validator", 1);
  const { http_url: url } = (await devnet.readNodes()).validators[1];
  await waitUntil("validator 1 answers", async () => (await fetch(`${url}/v1/status`)).ok);
  // Each terminal tries the validators in another order.
  const runs = Array.from({ length: 4 }, () =>
    runTuvaloToExit(["balance", "--devnet", devnet.directory, "--trader", 0, "--timeout", 8]),
  );
  for (const { exitCode, errors } of await Promise.all(runs)) {
    assert.equal(exitCode, 1);
    assert.match(errors, /catching_up: finalized height is \d+, with age \d+ ms/);
  }
});
