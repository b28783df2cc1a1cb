// The trader's EIP-1193 wallet, found by EIP-6963 or as window.ethereum.
import {
  BaseError,
  ChainMismatchError,
  ContractFunctionRevertedError,
  createWalletClient,
  custom,
  defineChain,
  InsufficientFundsError,
  publicActions,
  UnauthorizedProviderError,
  UserRejectedRequestError,
} from "viem";
import type { Address, EIP1193Provider } from "viem";

import { getErrorMessage } from "../common/format.js";
import type { BridgeConfig } from "./config.js";

export const wrongChainText = "The current chain of the wallet is not the bridge's. Switch back, and try again.";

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

function createChain({ evmChainId, devnetRpcUrl }: BridgeConfig) {
  return defineChain({
    id: evmChainId,
    name: "Tuvalo devnet",
    nativeCurrency: { name: "Ether", symbol: "ETH", decimals: 18 },
    rpcUrls: { default: { http: devnetRpcUrl === undefined ? [] : [devnetRpcUrl] } },
  });
}

function createClient(bridge: BridgeConfig, walletName: string) {
  const provider = listProviders().get(walletName);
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

/** Shows no prompt. Returns nothing unless the wallet is on the bridge's chain. */
export async function findEvmClient(bridge: BridgeConfig, walletName: string): Promise<EvmClient | undefined> {
  const client = createClient(bridge, walletName);
  return (await client?.getChainId().catch(() => undefined)) === bridge.evmChainId ? client : undefined;
}

/** Asks for the wallet's address, and for a switch to the bridge's chain. */
export async function connectWallet(bridge: BridgeConfig, walletName: string): Promise<Wallet> {
  const client = createClient(bridge, walletName);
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

/** In a trader's words, without the library's message. */
export function describeError(error: unknown): string {
  if (hasCause(error, UserRejectedRequestError)) return "You declined the request in your wallet.";
  if (hasCause(error, ChainMismatchError)) return wrongChainText;
  if (hasCause(error, UnauthorizedProviderError)) return "This site has not been authorized for the wallet's address.";
  if (hasCause(error, InsufficientFundsError)) return "Your wallet has too little to pay for gas.";
  if (!(error instanceof BaseError)) return getErrorMessage(error);
  // The library also reports a node's internal error as a revert, but without data.
  if (error.walk((cause) => cause instanceof ContractFunctionRevertedError && cause.raw !== undefined))
    return "The contract refused the transaction.";
  return "The wallet failed, or its network does not answer. Check your wallet.";
}
