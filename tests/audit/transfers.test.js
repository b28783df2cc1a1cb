// The audit recomputes the transfers and rebates of a load on a running chain.
import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { Devnet, runTuvalo } from "../harness/devnet.js";

const traderCount = 6;
const market = `{name = "BTCUSDC", tick_mantissa = 1, tick_decimals = 1, lot_mantissa = 1, lot_decimals = 0, \
tick_lot_value_micro_usd = 100000, min_notional_micro_usd = 0, maker_fee_ppm = 150, taker_fee_ppm = 450, \
fee_tiers = [{min_volume_micro_usd = 300000000, maker_fee_ppm = -100, taker_fee_ppm = 300}]}`;

/** In each step, one trader sells to the next and sends it money, often more than it has or may send on yet. */
function makeTrace() {
  const margins = { initial_margin_bps: 500, maintenance_margin_bps: 250 };
  const markets = [{ market: 0, initial_price: 1000, tick_lot_value: 100_000, ...margins }];
  const lines = [{ type: "header", version: 1, traders: traderCount, initial_balance: 1e9, markets }];
  for (let step = 0; step < 300; ++step) {
    const [trader, recipient] = [step % traderCount, (step + 1) % traderCount];
    const time = { time_us: step * 20_000 };
    const order = { ...time, type: "order", market: 0, price: 1000, size: 1, time_in_force: "gtc" };
    lines.push(
      { ...order, trader, client_order_id: 2 * step + 1, side: "sell" },
      { ...order, trader: recipient, client_order_id: 2 * step + 2, side: "buy" },
      { ...time, type: "transfer", trader, recipient, amount: ((step * 37) % 400) * 1e6 },
    );
  }
  return lines.map((line) => `${JSON.stringify(line)}\n`).join("");
}

test("the audit recomputes transfers and rebates", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "tuvalo-test-"));
  context.after(() => rm(directory, { recursive: true }));
  const [tracePath, historyPath] = [join(directory, "trace.jsonl"), join(directory, "history")];
  await writeFile(tracePath, makeTrace());
  assert.ok(JSON.parse(await runTuvalo("replay", tracePath)).refusals.transfer_on_hold > 0);

  const size = ["--validators=1", "--observers=0", "--proof-profile=none"];
  const devnet = await Devnet.start(...size, "--trace", tracePath, "--set-chain", `markets=[${market}]`);
  context.after(() => devnet.stop());
  const files = ["--devnet", devnet.directory, "--history", historyPath];
  await runTuvalo("load", ...files, "--trace", tracePath, "--drain-timeout=120");
  const report = await runTuvalo("check", "--strict", ...files);
  assert.match(report, /check passed/);
  assert.match(report, /transfers\W+[1-9]/);
  assert.match(report, /rebates\W+[1-9]/);
});
