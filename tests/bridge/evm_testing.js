// A local EVM node on a port of its own choice, with the project's contracts.
import { spawn } from "node:child_process";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

import { createTestClient, encodeDeployData, http, publicActions, walletActions } from "viem";
import { foundry } from "viem/chains";

import { compileContracts } from "../../contracts/compile.js";
import { Contract, waitForReceipt } from "./evm_client.js";

const artifacts = compileContracts(["contracts/TuvaloBridge.sol", "tests/bridge/TestContracts.sol"]);

async function readListenAddress(node) {
  for await (const line of createInterface(node.stdout)) {
    if (line.startsWith("Listening on ")) return line.split(" ").at(-1);
  }
  throw new Error("anvil exited before it listened");
}

/** Each block is one second after its parent, whatever the host's clock does. */
export async function startEvm() {
  const program = createRequire(import.meta.url).resolve("@foundry-rs/anvil/bin.mjs");
  const node = spawn(process.execPath, [program, "--port", "0"], { stdio: ["ignore", "pipe", "inherit"] });
  const transport = http(`http://${await readListenAddress(node)}`, { retryCount: 0, timeout: 120_000 });
  node.stdout.resume();
  const options = { chain: foundry, mode: "anvil", transport, cacheTime: 0 };
  const [account] = await createTestClient(options).extend(walletActions).getAddresses();
  const client = createTestClient({ ...options, account })
    .extend(publicActions)
    .extend(walletActions);
  await client.setBlockTimestampInterval({ interval: 1 });
  return {
    account,
    chainId: BigInt(foundry.id),
    stop: () => node.kill(),
    getTime: async () => (await client.getBlock()).timestamp,
    async advanceTime(seconds) {
      await client.setNextBlockTimestamp({ timestamp: (await this.getTime()) + BigInt(seconds) });
      await client.mine({ blocks: 1 });
    },
    async deploy(name, ...args) {
      const data = encodeDeployData({ ...artifacts[name], args });
      const gas = await client.estimateGas({ data }); // Rejects if the constructor reverts.
      const { contractAddress } = await waitForReceipt(client, await client.sendTransaction({ data, gas }));
      return new Contract(client, artifacts[name].abi, contractAddress);
    },
  };
}
