// A final settlement pairs positions by order of registration, so the audit passes only with the devnet's true order.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFile } from "node:fs/promises";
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
  const checkWithOrder = async (order) => {
    if (order) await writeFile(join(devnet.directory, "registration-order"), order.join("\n"));
    const options = ["--strict", "--devnet", devnet.directory, "--history", historyPath];
    const { output, errors } = await runTuvaloToExit(["check", ...options]);
    return output + errors;
  };
  assert.match(await checkWithOrder(), /check passed/);
  assert.match(await checkWithOrder(traderIndexes.toReversed()), /P2 violated: wrong result/);
  assert.match(await checkWithOrder(traderIndexes.with(0, 1)), /must list each of the 20 trader indexes once/);
});
