// The trading page's CSV export and figures, without a browser.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { build } from "esbuild";

import { sourceDirectory } from "../harness/devnet.js";

async function importPageModule(name) {
  const entryPoints = [join(sourceDirectory, "web/trading", name)];
  const alias = { "@tuvalo/sdk": join(sourceDirectory, "sdk/typescript/dist/decimal.js") };
  const { outputFiles } = await build({ entryPoints, alias, bundle: true, format: "esm", write: false });
  return import(`data:text/javascript,${encodeURIComponent(outputFiles[0].text)}`);
}

const tick = { mantissa: 5n, scale: 1 };

test("a market's name stays text in the CSV, and a negative amount stays a number", async () => {
  const { formatStatementCsv } = await importPageModule("statement_csv.ts");
  const entry = {
    kind: "funding",
    market: 0,
    timeMs: 0n,
    height: 7n,
    amount: -1n,
    balance: 0n,
    stealthAddress: Uint8Array.of(1),
  };
  const cells = {
    "=1+1": `"'=1+1"`,
    " @A1": `"' @A1"`,
    "-2": `"'-2"`,
    "\t+": `"'\t+"`,
    'a","b': `"a"",""b"`,
    "A-B": `"A-B"`,
  };
  for (const [name, cell] of Object.entries(cells)) {
    const [, row] = formatStatementCsv([entry], [{ name }]).split("\r\n");
    assert.equal(row, `1970-01-01T00:00:00.000Z,7,funding,${cell},,,,,-0.000001,0.000000,0x01`);
  }
});

test("averages and cents round to nearest, fees round up, and the worst price stays within the slippage", async () => {
  const figures = await importPageModule("figures.ts");
  assert.equal(figures.formatAveragePrice(2n * 2001n + 2002n, 3n, { tick }), "1,000.67");
  assert.deepEqual([4999n, 5000n, -5000n, -4999n].map(figures.formatUsd), ["0.00", "0.01", "-0.01", "0.00"]);
  assert.deepEqual([1_000_000_000n, 1_230n].map(figures.formatExactUsd), ["1,000.00", "0.00123"]);
  assert.equal(figures.computeFee(1_000_001n, 450), 451n);
  const market = { oraclePrice: 1_999n, parameters: { priceBandBps: 1000 } };
  const order = { type: "market", trigger: "none", maxSlippageBps: 100 };
  assert.deepEqual(
    ["buy", "sell"].map((side) => figures.computeWorstPrice({ ...order, side }, market)),
    [2_018n, 1_980n],
  );
});
