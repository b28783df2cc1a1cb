// What `--check` finds out about the host before a node starts.
import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

import { runProgram, runTuvalo, tuvaloProgram } from "./harness/devnet.js";

test("--check refuses a limit on open files at which the node would not start", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "tuvalo-test-"));
  context.after(() => rm(directory, { recursive: true }));
  await runTuvalo("devnet", "create", "--dir", directory, "--traders", 2, "--markets", 2);
  for (const role of ["validator", "observer"]) {
    const command = [tuvaloProgram, role, "--config", join(directory, `${role}-0/config.toml`), "--check"];
    const checked = runProgram("sh", ["-c", 'ulimit -n 1024 && exec "$@"', "sh", ...command]);
    await assert.rejects(checked, /the limit on open files is 1024/);
  }
});
