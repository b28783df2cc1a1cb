// Compiles Solidity files with the solc of package.json, so that every host gets the same bytecode.
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";

import solc from "solc";

const resolvePackageFile = createRequire(import.meta.url).resolve;

function readSource(name) {
  return readFileSync(name.startsWith("@") ? resolvePackageFile(name) : new URL(`../${name}`, import.meta.url), "utf8");
}

/**
 * Throws on any error or warning of the compiler.
 * @param {string[]} paths Relative to the project's root.
 * @returns {Record<string, {abi: object[], bytecode: string}>} The contracts of `paths`, by name.
 */
export function compileContracts(paths) {
  const input = {
    language: "Solidity",
    sources: Object.fromEntries(paths.map((path) => [path, { content: readSource(path) }])),
    settings: {
      evmVersion: "cancun",
      viaIR: true,
      optimizer: { enabled: true, runs: 10_000 },
      outputSelection: Object.fromEntries(paths.map((path) => [path, { "*": ["abi", "evm.bytecode.object"] }])),
    },
  };
  const output = JSON.parse(
    solc.compile(JSON.stringify(input), { import: (name) => ({ contents: readSource(name) }) }),
  );
  if (output.errors?.length > 0) throw new Error(output.errors.map((error) => error.formattedMessage).join("\n"));
  const contracts = Object.values(output.contracts).flatMap(Object.entries);
  return Object.fromEntries(
    contracts.map(([name, { abi, evm }]) => [name, { abi, bytecode: `0x${evm.bytecode.object}` }]),
  );
}
