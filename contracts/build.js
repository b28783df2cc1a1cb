// Usage: node contracts/build.js OUTPUT_DIRECTORY
// Writes each contract's NAME.hex (creation bytecode) and NAME.abi.json, and a link to the EVM node of a devnet.
import { mkdirSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";

import { compileContracts } from "./compile.js";

const outputDirectory = process.argv[2];
const architecture = process.arch === "x64" ? "amd64" : process.arch;
const anvilProgram = createRequire(import.meta.url).resolve(`@foundry-rs/anvil-linux-${architecture}/bin/anvil`);
const artifacts = compileContracts(["contracts/DevnetToken.sol", "contracts/TuvaloBridge.sol"]);

mkdirSync(outputDirectory, { recursive: true });
rmSync(join(outputDirectory, "anvil"), { force: true });
symlinkSync(anvilProgram, join(outputDirectory, "anvil"));
for (const [name, { abi, bytecode }] of Object.entries(artifacts)) {
  writeFileSync(join(outputDirectory, `${name}.abi.json`), `${JSON.stringify(abi)}\n`);
  writeFileSync(join(outputDirectory, `${name}.hex`), `${bytecode}\n`);
}
