// Starts devnets for the JavaScript tests, through the command line alone.
import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const sourceDirectory = join(import.meta.dirname, "../..");
export const tuvaloProgram = process.env.TUVALO_PROGRAM ?? join(sourceDirectory, "build/release/bin/tuvalo");

/** Runs a program and returns its standard output. Rejects, with its standard error, unless it exits with 0. */
export async function runProgram(program, commandArguments, options = {}) {
  const { stdout } = await promisify(execFile)(program, commandArguments.map(String), {
    maxBuffer: 2 ** 28,
    ...options,
  });
  return stdout;
}

export function runTuvalo(...commandArguments) {
  return runProgram(tuvaloProgram, commandArguments);
}

/** Resolves to `{exitCode, output, errors}`, whatever the exit code. `environment` adds variables. */
export function runTuvaloToExit(commandArguments, environment = {}) {
  return new Promise((resolve) => {
    const options = { env: { ...process.env, ...environment } };
    execFile(tuvaloProgram, commandArguments.map(String), options, (error, output, errors) =>
      resolve({ exitCode: error ? error.code : 0, output, errors }),
    );
  });
}

const connectionErrorCodes = ["ECONNREFUSED", "ECONNRESET", "EPIPE", "UND_ERR_SOCKET"];

/** `fetch` reports the socket's error as its `cause`. */
const isConnectionError = (error) => connectionErrorCodes.includes(error.cause?.code ?? error.code);

/**
 * Polls `getValue` until it returns a truthy value, and returns that value. A refused or reset connection is retried,
 * because `devnet start` returns before its nodes listen. Any other exception of `getValue` ends the wait.
 */
export async function waitUntil(description, getValue, timeoutMs = 120_000) {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    let cause;
    try {
      const value = await getValue();
      if (value) return value;
    } catch (error) {
      if (!isConnectionError(error)) throw error;
      cause = error;
    }
    if (Date.now() > deadline) {
      throw new Error(`timed out after ${timeoutMs} ms waiting until ${description}`, { cause });
    }
    await sleep(20);
  }
}

export class Devnet {
  /** Runs `devnet up` with `options` in a new temporary directory. The caller must call `stop`. */
  static start(...options) {
    return Devnet.startWithClockOffset(undefined, ...options);
  }

  /** As `start`. The wall clocks of the nodes are `clockOffsetSeconds` ahead of the host's. */
  static async startWithClockOffset(clockOffsetSeconds, ...options) {
    const devnet = new Devnet();
    devnet.clockOffsetSeconds = clockOffsetSeconds;
    devnet.scratchDirectory = await mkdtemp(join(tmpdir(), "tuvalo-test-"));
    devnet.directory = join(devnet.scratchDirectory, "devnet");
    await devnet.runCommand("up", ...options);
    return devnet;
  }

  /** Runs `tuvalo devnet COMMAND --dir DIRECTORY ...options`. */
  runCommand(command, ...options) {
    const clockVariables = this.clockOffsetSeconds !== undefined && {
      LD_PRELOAD: join(dirname(tuvaloProgram), "libclock_offset.so"),
      TUVALO_CLOCK_OFFSET_SECONDS: this.clockOffsetSeconds,
    };
    const env = { ...process.env, ...clockVariables };
    return runProgram(tuvaloProgram, ["devnet", command, "--dir", this.directory, ...options], { env });
  }

  /** Restarts every node with its wall clock `seconds` later. Block time follows at once, as after a halt. */
  async advanceClocks(seconds) {
    await this.runCommand("down");
    this.clockOffsetSeconds = (this.clockOffsetSeconds ?? 0) + seconds;
    await this.runCommand("start");
  }

  /** Returns the content of devnet.json. */
  async readNodes() {
    return JSON.parse(await readFile(join(this.directory, "devnet.json"), "utf8"));
  }

  async stop() {
    await this.runCommand("down");
    await rm(this.scratchDirectory, { recursive: true });
  }
}
