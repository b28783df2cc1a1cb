// Reads the scenario files that the tests of both SDKs share.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";

/** Calls `steps[event](fields, line)` for each line of tests/scenarios/`name`.txt that is neither empty nor a comment. */
export async function runScenarios(name, steps) {
  const text = await readFile(new URL(`../../../tests/scenarios/${name}.txt`, import.meta.url), "utf8");
  const lines = text.split("\n").filter((line) => line !== "" && !line.startsWith("#"));
  assert.ok(lines.length > 0);
  for (const line of lines) {
    const [event, ...fields] = line.split(" ");
    steps[event](fields, line);
  }
}
