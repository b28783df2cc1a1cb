import { spawn } from "node:child_process";
import { once } from "node:events";

import { tuvaloProgram } from "../harness/devnet.js";

/**
 * Runs one node by itself for the duration of `action`, without waiting until it is ready.
 * @type {(role: string, configFile: string, action: () => Promise<void>) => Promise<void>}
 */
export async function runWithNode(role, configFile, action) {
  const child = spawn(tuvaloProgram, [role, "--config", configFile], { stdio: "ignore" });
  const exited = once(child, "exit");
  try {
    await action();
  } finally {
    child.kill();
    await exited;
  }
}
