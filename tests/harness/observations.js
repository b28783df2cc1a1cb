// Reads and drives a devnet through documented interfaces only, so the same code runs on earlier releases.
import { readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { runTuvalo, sourceDirectory, waitUntil } from "./devnet.js";

/** @param {string} release */
export const getSamplePath = (release) => join(sourceDirectory, `tests/samples/release-${release}.tar.xz`);

/** Resolves to undefined unless the node answers with status 200. */
export async function fetchJson(url) {
  const response = await fetch(url).catch(() => undefined);
  return response?.ok ? response.json() : undefined;
}

export function waitForBlock(node, height) {
  return waitUntil(`${node.http_url} has block ${height}`, () => fetchJson(`${node.http_url}/v1/blocks/${height}`));
}

/** Returns `{height, hash, result_root}` for heights 1 to `lastHeight`. */
export async function readBlocks(node, lastHeight) {
  const blocks = [];
  for (let height = 1; height <= lastHeight; ++height) {
    const { hash, result_root } = await waitForBlock(node, height);
    blocks.push({ height, hash, result_root });
  }
  return blocks;
}

export async function runAsTrader(devnet, traderIndex, ...command) {
  const options = ["--devnet", devnet.directory, "--trader", traderIndex, "--timeout", 120, "--json"];
  return JSON.parse(await runTuvalo(...command, ...options));
}

export async function readAccount(devnet, traderIndex) {
  const [{ balance }, { positions }, { orders }] = await Promise.all(
    [["balance"], ["positions"], ["order", "list"]].map((command) => runAsTrader(devnet, traderIndex, ...command)),
  );
  return {
    balance,
    positions: positions.map(({ market, size, entry_price }) => ({ market, size, entry_price })),
    orders,
  };
}

export async function readStatement(devnet, observer, traderIndex, ...extraOptions) {
  const keyPath = join(devnet.scratchDirectory, `viewer-${traderIndex}.key`);
  await writeFile(keyPath, await devnet.runCommand("viewer-key", "--trader", traderIndex), { mode: 0o600 });
  const options = ["--viewer-key-file", keyPath, "--url", observer.http_url, "--format", "json", "--prove-complete"];
  return JSON.parse(await runTuvalo("history", ...options, ...extraOptions));
}

/** Returns the proof file's content in base64. `withdrawal` is the report of `tuvalo withdraw`. */
export async function proveWithdrawal(devnet, node, { id, amount, destination, height }) {
  const path = join(devnet.scratchDirectory, "proof");
  await rm(path, { force: true });
  const options = ["--id", id, "--amount", amount, "--destination", destination, "--height", height];
  await runTuvalo("withdrawal", "prove", "--url", node.http_url, ...options, "--output", path);
  return readFile(path, "base64");
}

export async function runAsOperator(devnet, validatorIndex, ...command) {
  const { validators } = await devnet.readNodes();
  const keyDirectory = join(devnet.directory, `validator-${validatorIndex}/keys`);
  return runTuvalo(...command, "--keys", keyDirectory, "--url", validators[0].http_url);
}

/** Calls the operator listener of `validator`, with POST if there is a `body`. Resolves to `{status, body}`. */
export async function callOperator(devnet, validator, target, body) {
  const token = await readFile(join(devnet.directory, `validator-${validator.index}/keys/operator.token`), "utf8");
  const options = {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: { Authorization: `Bearer ${token.trim()}` },
  };
  const response = await fetch(validator.operator_url + target, options);
  return { status: response.status, body: await response.json() };
}
