// Signs statements with a quorum of a devnet's consensus keys, as a thief would.
import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { hexToBytes } from "viem";

import { TestBridge, ValidatorSet } from "./bridge_testing.js";

export const thiefOptions = { signerIndexes: [0, 1, 2] };

/** Resolves to the contract's newest set, with the consensus keys from the validators' files. */
export async function stealKeys(bridged) {
  const { address, abi } = bridged.contract;
  const handovers = await bridged.client.getContractEvents({
    address,
    abi,
    eventName: "HandoverSubmitted",
    fromBlock: 0n,
  });
  const readSecret = async ({ index }) => {
    const text = await readFile(join(bridged.getKeyDirectory(index), "consensus.key"), "utf8");
    return hexToBytes(`0x${text.trim().slice(-72, -8)}`);
  };
  const secrets = { consensus: await Promise.all(bridged.validators.map(readSecret)) };
  return Object.assign(new ValidatorSet([], "stolen"), { members: handovers.at(-1).args.set, secrets });
}

export function makeThiefClient(bridged) {
  const evm = { chainId: BigInt(bridged.client.chain.id) };
  const configuration = { tuvaloChainId: `0x${bridged.chain_id}` };
  return Object.assign(new TestBridge(), { evm, configuration, contract: bridged.contract, token: bridged.token });
}
