import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { MarketsMonitor } from "../dist/markets-monitor.js";

test("the markets monitor follows the shared scenarios", async () => {
  const text = await readFile(new URL("../../../tests/scenarios/markets-monitor.txt", import.meta.url), "utf8");
  let monitor;
  let resultCount = 0;
  for (const line of text.split("\n")) {
    const [event, height, hashByte, timeMs = "0", nowMs, expected] = line.split(" ");
    if (event === "start") monitor = new MarketsMonitor();
    if (event === "move") monitor.resetDeadline();
    if (event !== "push" && event !== "result") continue;
    const stateRoots = { marketsHash: Uint8Array.of(Number(hashByte)) };
    const header = { height: BigInt(height), timeMs: BigInt(timeMs), stateRoots };
    if (event === "push") {
      monitor.onPush(header);
      continue;
    }
    assert.equal(monitor.detectWithholding(header, 500, Number(nowMs)), expected === "withheld", line);
    ++resultCount;
  }
  assert.ok(resultCount > 0);
});
