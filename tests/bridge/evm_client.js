// Calls contracts through a viem client.
import { setTimeout as sleep } from "node:timers/promises";

import { parseEventLogs } from "viem";

const receiptTimeoutMs = 120_000;

/** Polls by hash. viem's waitForTransactionReceipt can miss a receipt until the next block, which is never mined. */
export async function waitForReceipt(client, hash) {
  const deadline = Date.now() + receiptTimeoutMs;
  while ((await client.request({ method: "eth_getTransactionReceipt", params: [hash] })) === null) {
    if (Date.now() > deadline) throw new Error(`transaction ${hash} has no receipt after ${receiptTimeoutMs} ms`);
    await sleep(5);
  }
  const receipt = await client.getTransactionReceipt({ hash });
  if (receipt.status !== "success") throw new Error(`transaction ${hash} reverted after its simulation succeeded`);
  return receipt;
}

export class Contract {
  constructor(client, abi, address) {
    Object.assign(this, { client, abi, address });
  }

  read(functionName, ...args) {
    return this.client.readContract({ abi: this.abi, address: this.address, functionName, args });
  }

  /** Resolves to `{gasUsed, events}`. A revert rejects with an error whose message names the contract's error. */
  async send(functionName, ...args) {
    const call = { abi: this.abi, address: this.address, functionName, args, gas: 16_000_000n };
    await this.client.simulateContract({ ...call, blockTag: "pending" });
    const receipt = await waitForReceipt(this.client, await this.client.writeContract(call));
    return { gasUsed: receipt.gasUsed, events: parseEventLogs({ abi: this.abi, logs: receipt.logs }) };
  }
}
