// The trader's EIP-1193 wallet, found by EIP-6963 or as window.ethereum.
import {
  BaseError,
  ChainMismatchError,
  createWalletClient,
  custom,
  defineChain,
  publicActions,
  UnauthorizedProviderError,
  UserRejectedRequestError,
} from "viem";
import type { Address, EIP1193Provider } from "viem";

import { getErrorMessage } from "../common/format.js";
import type { BridgeConfig } from "./config.js";

const chosenWalletKey = "wallet";
const announcedProviders = new Map<string, EIP1193Provider>();

addEventListener("eip6963:announceProvider", (event) => {
  const { info, provider } = (event as CustomEvent<{ info: { name: string }; provider: EIP1193Provider }>).detail;
  announcedProviders.set(info.name, provider);
});
dispatchEvent(new Event("eip6963:requestProvider"));

/** By the name that each wallet gives itself. */
export function listProviders(): Map<string, EIP1193Provider> {
  const { ethereum } = globalThis as { ethereum?: EIP1193Provider };
  return announcedProviders.size > 0 || !ethereum ? announcedProviders : new Map([["browser wallet", ethereum]]);
}

export function chooseWallet(name: string): void {
  sessionStorage.setItem(chosenWalletKey, name);
}

function createChain({ evmChainId, devnetRpcUrl }: BridgeConfig) {
  return defineChain({
    id: evmChainId,
    name: "Tuvalo devnet",
    nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 },
    rpcUrls: { default: { http: devnetRpcUrl === undefined ? [] : [devnetRpcUrl] } },
  });
}

function createClient(bridge: BridgeConfig) {
  const providers = listProviders();
  const provider = providers.get(sessionStorage.getItem(chosenWalletKey) ?? "") ?? providers.values().next().value;
  if (provider === undefined) return undefined;
  // A retry could send a transaction twice.
  const transport = custom(provider, { retryCount: 0 });
  const options = {
    chain: createChain(bridge),
    transport,
    cacheTime: 0,
    pollingInterval: 500,
    ccipRead: false,
  } as const;
  return createWalletClient(options).extend(publicActions);
}

export type EvmClient = NonNullable<ReturnType<typeof createClient>>;

export interface Wallet {
  readonly client: EvmClient;
  readonly address: Address;
}

/** Shows no prompt. Returns nothing unless a wallet is on the bridge's chain. */
export async function findEvmClient(bridge: BridgeConfig): Promise<EvmClient | undefined> {
  const client = createClient(bridge);
  return (await client?.getChainId().catch(() => undefined)) === bridge.evmChainId ? client : undefined;
}

/** Asks for the wallet's address, and for a switch to the bridge's chain. */
export async function connectWallet(bridge: BridgeConfig): Promise<Wallet> {
  const client = createClient(bridge);
  if (client === undefined) throw new Error("This browser has no Ethereum wallet. Install one, and reload the page.");
  const address = (await client.requestAddresses()).at(0);
  if (address === undefined) throw new Error("The wallet has no account.");
  if ((await client.getChainId()) !== bridge.evmChainId) {
    if (bridge.devnetRpcUrl !== undefined) await client.addChain({ chain: client.chain });
    await client.switchChain({ id: bridge.evmChainId });
  }
  return { client, address };
}

function hasCause(error: unknown, ...errorClasses: (new (...fields: never[]) => Error)[]): boolean {
  const isListed = (cause: unknown) => errorClasses.some((errorClass) => cause instanceof errorClass);
  return error instanceof BaseError && error.walk(isListed) !== null;
}

/** After any other error, the wallet may have sent the transaction. */
export const isUnsentError = (error: unknown): boolean =>
  hasCause(error, UserRejectedRequestError, UnauthorizedProviderError, ChainMismatchError);

/** Leaves out the request's bytes and the library's version. */
export function describeError(error: unknown): string {
  if (hasCause(error, UserRejectedRequestError)) return "You declined the request in your wallet.";
  return error instanceof BaseError ? `The wallet failed: ${error.shortMessage}` : getErrorMessage(error);
}
