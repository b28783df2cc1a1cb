// A final settlement pairs positions by order of registration, so the audit passes only with the devnet's true order.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { connectTrader, readKeys } from "../../sdk/typescript/test/support.js";
import { Devnet, runTuvalo, runTuvaloToExit, tuvaloProgram, waitUntil } from "../harness/devnet.js";

const traderIndexes = Array.from({ length: 20 }, (_, index) => index);

async function recordSettlement(context, devnet, historyPath) {
  const traders = [];
  for (const index of traderIndexes) traders.push(await connectTrader(context, devnet, await readKeys(devnet, index)));
  const readSizes = () =>
    Promise.all(traders.map(async (trader) => (await trader.readAccount()).positions[0]?.size ?? 0n));
  const url = (await devnet.readNodes()).validators[0].http_url;
  const readHeight = async () => (await (await fetch(`${url}/v1/status`)).json()).finalized_height;
  const loadOptions = ["--devnet", devnet.directory, "--rate=1000", "--duration=600", "--history", historyPath];
  const load = promisify(execFile)(tuvaloProgram, ["load", ...loadOptions, "--drain-timeout=120"]);
  try {
    await waitUntil("each side has four positions of different sizes", async () => {
      const sizes = [...new Set(await readSizes())];
      return [1n, -1n].every((sign) => sizes.filter((size) => sign * size > 0n).length >= 4);
    });
    const [{ parameters }] = (await traders[0].readMarkets()).markets;
    const keyDirectory = join(devnet.directory, "validator-0/keys");
    await runTuvalo("vote", "settle", parameters.name, "--url", url, "--keys", keyDirectory);
    await waitUntil("every position is closed", async () => (await readSizes()).every((size) => size === 0n));
    const settledHeight = await readHeight();
    await waitUntil("the history covers the settlement", async () => (await readHeight()) > settledHeight + 60);
  } finally {
    load.child.kill("SIGINT");
    await load;
  }
}

test("the audit follows the devnet's order of registration", async (context) => {
  const size = ["--validators=1", "--observers=0", `--traders=${traderIndexes.length}`, "--markets=1"];
  const devnet = await Devnet.start(
    ...size,
    "--proof-profile=none",
    "--set-chain=parameters.governance_delay_blocks=5",
  );
  context.after(() => devnet.stop());
  const historyPath = join(devnet.scratchDirectory, "history");
  await recordSettlement(context, devnet, historyPath);
  const orderPath = join(devnet.directory, "registration-order");
  const checkWithOrder = async (order) => {
    if (order) await writeFile(orderPath, order.join("\n"));
    const options = ["--strict", "--devnet", devnet.directory, "--history", historyPath];
    const { output, errors } = await runTuvaloToExit(["check", ...options]);
    return output + errors;
  };
  assert.match(await checkWithOrder(), /check passed/);
  assert.match(await checkWithOrder(traderIndexes.toReversed()), /P2 violated: wrong result/);
  assert.match(await checkWithOrder(traderIndexes.with(0, 1)), /must list each of the 20 trader indexes once/);
});

test("the audit names a missing record of registrations, which a repeated funding keeps", async (context) => {
  const devnet = await Devnet.start("--validators=1", "--observers=0", "--traders=20", "--proof-profile=none");
  context.after(() => devnet.stop());
  const orderPath = join(devnet.directory, "registration-order");
  const readRecord = async () => {
    const [order, retryCount] = (await readFile(orderPath, "utf8")).split("retries");
    return { order: order.trim().split("\n").map(Number), retryCount: Number(retryCount) };
  };
  const firstRecord = await readRecord();
  assert.deepEqual(
    firstRecord.order.toSorted((left, right) => left - right),
    traderIndexes,
  );
  await runTuvalo("devnet", "fund", "--dir", devnet.directory);
  const secondRecord = await readRecord();
  assert.deepEqual(secondRecord.order, firstRecord.order);
  assert.ok(secondRecord.retryCount >= firstRecord.retryCount + traderIndexes.length);

  // The first run's history is omitted, so the second run's results differ from the recomputed ones.
  const historyPath = join(devnet.scratchDirectory, "history");
  for (const seed of [1, 2]) {
    const options = ["--duration=1", `--seed=${seed}`, "--drain-timeout=120", "--history", historyPath];
    await runTuvalo("load", "--devnet", devnet.directory, ...options);
  }
  await rm(orderPath);
  const { errors } = await runTuvaloToExit([
    "check",
    "--strict",
    "--devnet",
    devnet.directory,
    "--history",
    historyPath,
  ]);
  assert.match(errors, /P2 cannot be verified: .*registration-order from the host .* in none of the histories/);
});
