import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { LagMonitor } from "../dist/lag-monitor.js";

test("the lag monitor follows the shared scenarios", async () => {
  const text = await readFile(new URL("../../../tests/scenarios/lag-monitor.txt", import.meta.url), "utf8");
  let monitor;
  let statusCount = 0;
  for (const line of text.split("\n")) {
    const [event, ...fields] = line.split(" ");
    const [nowMs, timeMs, ageMs] = fields.map(Number);
    if (event === "start") monitor = new LagMonitor(timeMs, nowMs);
    if (event === "result") monitor.onResult(timeMs, nowMs);
    if (event !== "status") continue;
    assert.equal(monitor.detectLag(timeMs, ageMs, nowMs), fields[3] === "lag", line);
    ++statusCount;
  }
  assert.ok(statusCount > 0);
});

test("known issue C63: a validator that admits its lag is left once that lag is 2 s", () => {
  const monitor = new LagMonitor(100_000, 0);
  monitor.onResult(100_000, 0);
  // Each block is 2.1 s old when it is shown, and the validator says so.
  const isLeft = [2100, 2500].some((nowMs) => monitor.detectLag(100_000 + nowMs - 2100, 2000, nowMs));
  assert.throws(() => assert.ok(isLeft), { actual: false });
});
