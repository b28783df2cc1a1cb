// The bridge contract through the trader's wallet, and the bridge processes' word on withdrawals.
import { sha256 } from "@noble/hashes/sha2.js";
import { formatAccountId } from "@tuvalo/sdk";
import * as viem from "viem";
import type { Address, Hex } from "viem";

import { fetchJson, ReplyError } from "../common/polling.js";
import type { Deposit, Withdrawal } from "./account_record.js";
import type { AccountSession } from "./account_session.js";
import type { Config } from "./config.js";
import { formatExactUsd } from "./figures.js";
import { isUnsentError, wrongChainText } from "./wallet.js";
import type { EvmClient, Wallet } from "./wallet.js";

const minDeposit = 1_000_000n;
const faucetAmount = 10_000_000_000n;
const accountTarget = 0;
const chainCheckIntervalMs = 500;

const abi = viem.parseAbi([
  "function token() view returns (address)",
  "function tuvaloChainId() view returns (bytes32)",
  "function isLocked() view returns (bool)",
  "function holdEndTime() view returns (uint64)",
  "function relayFee() view returns (uint64)",
  "function paidAmounts(bytes32 leaf) view returns (uint256)",
  "function deposit(string accountId, uint64 amount)",
  "event Deposited(uint64 indexed id, uint8 target, bytes16 account, uint64 amount)",
]);
const mintAbi = viem.parseAbi(["function mint(address recipient, uint256 amount)"]);
const redemptionSelectors = [
  "submitCheckpoint(uint64,bytes32,(bytes32,bytes32,uint64)[],(uint16,bytes32,uint256)[])",
  "payWithdrawals(uint64,bytes32,(bytes16,uint64,address,uint64,bytes32[])[])",
].map(viem.toFunctionSelector);

/** What a bridge process says, without proof. */
export interface WithdrawalReport {
  readonly state: string;
  readonly payout_time_s: number | null;
  readonly call_data: Hex | null;
  readonly paid_micro_usd: number;
  readonly has_failed_transfer: boolean;
}

export interface BridgeStatus {
  readonly relayFee: bigint | undefined;
  readonly isLocked: boolean;
  readonly isHeld: boolean;
}

export const getRecipient = ({ destination }: Withdrawal): Address => viem.getAddress(`0x${destination.slice(-40)}`);

export class BridgeContract {
  private readonly contract: { address: Address; abi: typeof abi };

  constructor(private readonly config: Config) {
    this.contract = { address: config.bridge.contract, abi };
  }

  async readTokenBalance({ client, address }: Wallet): Promise<bigint> {
    const token = { address: await this.readToken(client), abi: viem.erc20Abi };
    return client.readContract({ ...token, functionName: "balanceOf", args: [address] });
  }

  /** Adds the deposit to the session's record before the wallet can send it. */
  async sendDeposit(
    session: AccountSession,
    wallet: Wallet,
    amount: bigint,
    report: (text: string) => void,
  ): Promise<void> {
    const { client, address: account } = wallet;
    if (amount < minDeposit) throw new Error("The smallest deposit is 1 USD.");
    const balance = await this.readTokenBalance(wallet);
    if (amount > balance) throw new Error(`Your wallet has only ${formatExactUsd(balance)} USD.`);
    if (await client.readContract({ ...this.contract, functionName: "isLocked" }))
      throw new Error("The bridge is locked, and takes no deposits for now.");
    const token = { address: await this.readToken(client), abi: viem.erc20Abi };
    const spender = this.contract.address;
    const approve = (value: bigint): Promise<void> =>
      confirmTransaction(
        client,
        client.writeContract({ ...token, account, functionName: "approve", args: [spender, value] }),
      );
    const allowance = await client.readContract({ ...token, functionName: "allowance", args: [account, spender] });
    if (allowance < amount) {
      // USDT refuses to change an allowance unless the old or the new one is zero.
      if (allowance > 0n) {
        report("In your wallet, cancel the smaller amount that you allowed the bridge to take earlier.");
        await approve(0n);
      }
      report("Step 1 of 2: in your wallet, allow the bridge to take this amount.");
      await approve(amount);
    }
    const args = [formatAccountId(session.keys.accountId), amount] as const;
    const { request } = await client.simulateContract({ ...this.contract, account, functionName: "deposit", args });
    const firstBlock = (await client.getBlockNumber()) + 1n;
    const deposit: Deposit = { kind: "deposit", timeMs: Date.now(), amount, state: "signing", firstBlock };
    session.record.transfers.push(deposit);
    let isRequested = false;
    try {
      await session.store.saveRecord();
      report("Step 2 of 2: confirm the deposit in your wallet.");
      isRequested = true;
      const hash = await client.writeContract(request);
      if (deposit.state === "signing") [deposit.state, deposit.transactionHash] = ["sent", hash];
    } catch (error) {
      if (!isRequested || isUnsentError(error))
        session.record.transfers = session.record.transfers.filter((other) => other !== deposit);
      else if (deposit.state === "signing") deposit.state = "missing";
      throw error;
    } finally {
      session.publishChange();
    }
  }

  /** Only the contract's log shows that a deposit is included, and only the chain's update that it is credited. */
  async readDepositProgress(client: EvmClient, session: AccountSession, deposit: Deposit): Promise<Partial<Deposit>> {
    const hash = deposit.transactionHash;
    const receipt = hash && (await client.getTransactionReceipt({ hash }).catch(() => undefined));
    // A reload can lose the hash, and a wallet can replace the transaction with a faster one.
    const logs = receipt?.logs ?? (await this.readLogs(client, deposit.firstBlock ?? 0n));
    const log = this.findDepositLog(logs, session, deposit);
    if (log !== undefined) {
      const { number: finalBlock } = await client.getBlock({ blockTag: "finalized" });
      return { state: log.blockNumber <= finalBlock ? "final" : "included", transactionHash: log.transactionHash };
    }
    if (receipt) return { state: "failed" };
    if (hash === undefined) return {};
    return { state: (await client.getTransaction({ hash }).catch(() => undefined)) ? "sent" : "missing" };
  }

  async isPaid(client: EvmClient, { id, amount, destination }: Withdrawal): Promise<boolean> {
    const amountBytes = viem.numberToBytes(amount, { size: 8 }).reverse();
    const fields = [
      viem.stringToBytes("\x11tuvalo/withdrawal"),
      viem.hexToBytes(id),
      amountBytes,
      viem.hexToBytes(destination),
    ];
    const leaf = viem.bytesToHex(sha256(viem.concatBytes(fields)));
    const call = { ...this.contract, functionName: "paidAmounts", args: [leaf], blockTag: "finalized" } as const;
    return (await client.readContract(call)) >= amount;
  }

  /** Returns null if a bridge does not know the withdrawal yet, and undefined if none answers. */
  fetchReport({ id }: Withdrawal): Promise<WithdrawalReport | null | undefined> {
    return this.fetchFromBridge(`/v1/withdrawals/${id.slice(2)}`);
  }

  async readStatus(client: EvmClient): Promise<BridgeStatus> {
    const [relayFee, isLocked, holdEndTime, { timestamp }] = await Promise.all([
      client.readContract({ ...this.contract, functionName: "relayFee" }),
      client.readContract({ ...this.contract, functionName: "isLocked" }),
      client.readContract({ ...this.contract, functionName: "holdEndTime" }),
      client.getBlock(),
    ]);
    return { relayFee, isLocked, isHeld: timestamp < holdEndTime };
  }

  /** What a bridge says, for a trader whose wallet cannot read the contract. */
  async fetchStatus(): Promise<BridgeStatus | undefined> {
    const status = await this.fetchFromBridge<Record<string, unknown>>("/v1/status");
    if (!status) return undefined;
    const fee = status.relay_fee_micro_usd as number;
    return {
      relayFee: Number.isSafeInteger(fee) && fee >= 0 ? BigInt(fee) : undefined,
      isLocked: status.is_locked === true,
      isHeld: status.is_held === true,
    };
  }

  /** A dishonest bridge can only waste gas, because neither allowed call takes tokens from its sender. */
  async redeemWithdrawal({ client, address }: Wallet, callData: Hex): Promise<void> {
    if (!redemptionSelectors.includes(callData.slice(0, 10) as Hex))
      throw new Error("The bridge proposed a transaction that redeems nothing.");
    await confirmTransaction(
      client,
      client.sendTransaction({ account: address, to: this.contract.address, data: callData }),
    );
  }

  /** Works only on a devnet, whose node gives gas and whose token anyone can mint. */
  async mintTestTokens({ client, address }: Wallet): Promise<void> {
    const node = viem.createTestClient({ mode: "anvil", transport: viem.http(this.config.bridge.devnetRpcUrl) });
    await node.setBalance({ address, value: viem.parseEther("10") });
    const token = { address: await this.readToken(client), abi: mintAbi, account: address };
    await confirmTransaction(
      client,
      client.writeContract({ ...token, functionName: "mint", args: [address, faucetAmount] }),
    );
  }

  private async readToken(client: EvmClient): Promise<Address> {
    const chainId = await client.readContract({ ...this.contract, functionName: "tuvaloChainId" });
    if (chainId !== `0x${this.config.chainId}`) throw new Error("The page's bridge contract belongs to another chain.");
    const token = await client.readContract({ ...this.contract, functionName: "token" });
    if (!viem.isAddressEqual(token, this.config.bridge.token))
      throw new Error("The page's bridge contract holds another token.");
    return token;
  }

  private async readLogs(client: EvmClient, fromBlock: bigint): Promise<viem.Log[]> {
    if (fromBlock > (await client.getBlockNumber())) return [];
    return client.getContractEvents({ ...this.contract, eventName: "Deposited", fromBlock });
  }

  private findDepositLog(logs: viem.Log[], { keys, record }: AccountSession, deposit: Deposit) {
    const claimedHashes = record.transfers.map(
      (other) => other.kind === "deposit" && other !== deposit && other.transactionHash,
    );
    return viem
      .parseEventLogs({ abi, eventName: "Deposited", logs })
      .find(
        ({ address, args, transactionHash }) =>
          viem.isAddressEqual(address, this.contract.address) &&
          args.target === accountTarget &&
          args.account === viem.bytesToHex(keys.accountId) &&
          args.amount === deposit.amount &&
          (transactionHash === deposit.transactionHash || !claimedHashes.includes(transactionHash)),
      );
  }

  /**
   * Each request starts at a random bridge, so one that is down or dishonest cannot hide a withdrawal's progress. Returns
   * null for status 404, and undefined if no bridge answers.
   */
  private async fetchFromBridge<T>(path: string): Promise<T | null | undefined> {
    const { urls } = this.config.bridge;
    const firstIndex = Math.floor(Math.random() * urls.length);
    for (const url of [...urls.slice(firstIndex), ...urls.slice(0, firstIndex)]) {
      try {
        return (await fetchJson(url + path)) as T;
      } catch (error) {
        if (error instanceof ReplyError && error.status === 404) return null;
      }
    }
    return undefined;
  }
}

async function confirmTransaction(client: EvmClient, sent: Promise<Hex>): Promise<void> {
  const replacementReasons: string[] = [];
  const receipt = client.waitForTransactionReceipt({
    hash: await sent,
    onReplaced: ({ reason }) => replacementReasons.push(reason),
  });
  // On another chain the wallet's node would never show the receipt.
  while (!(await Promise.race([receipt, new Promise((resolve) => setTimeout(resolve, chainCheckIntervalMs))]))) {
    if ((await client.getChainId()) !== client.chain.id) throw new Error(wrongChainText);
  }
  const { status } = await receipt;
  // The receipt is then that of the replacement.
  if (replacementReasons.some((reason) => reason !== "repriced"))
    throw new Error("Your wallet cancelled the transaction.");
  if (status !== "success") throw new Error("The transaction failed.");
}
