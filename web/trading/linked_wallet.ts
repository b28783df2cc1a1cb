// The wallet and the address that an account uses in this browser. Neither changes unless the trader says so, whichever
// wallets are installed and whichever address the wallet selects.
import type { Address } from "viem";

import { createElement, createSpan, onAction, setContent } from "../common/dom.js";
import type { BridgeConfig } from "./config.js";
import { connectWallet, findEvmClient, listProviders } from "./wallet.js";
import type { EvmClient, Wallet } from "./wallet.js";

export interface WalletLink {
  readonly name?: string;
  readonly address?: Address;
}

export interface WalletLinkStore {
  getLink(): WalletLink;
  setLink(link: WalletLink): void;
}

export class LinkedWallet {
  /** The one that the wallet has selected now. */
  private selectedAddress: Address | undefined;

  constructor(
    private readonly bridge: BridgeConfig,
    private readonly store: WalletLinkStore,
  ) {
    onAction("link-wallet", ({ name, address }) => {
      this.selectedAddress = undefined;
      store.setLink({ name, address: address as Address | undefined });
    });
  }

  get address(): Address | undefined {
    return this.store.getLink().address;
  }

  /** Undefined if the linked wallet is not installed, or the trader has yet to choose among several. */
  private get name(): string | undefined {
    const names = [...listProviders().keys()];
    const { name = names.length === 1 ? names[0] : "" } = this.store.getLink();
    return names.includes(name) ? name : undefined;
  }

  /** Shows no prompt. Returns nothing unless the wallet is on the bridge's chain. */
  async findClient(): Promise<EvmClient | undefined> {
    const { name } = this;
    const client = name === undefined ? undefined : await findEvmClient(this.bridge, name);
    // A wallet that has not authorized the site can answer with an error, and still reads its chain.
    const address = (await client?.getAddresses().catch(() => []))?.at(0);
    if (name === this.name) this.setSelectedAddress(address);
    return client;
  }

  async connect(): Promise<Wallet> {
    const { name } = this;
    if (name === undefined && listProviders().size > 0) throw new Error("Choose your wallet above first.");
    const wallet = await connectWallet(this.bridge, name ?? "");
    if (name === this.name) this.setSelectedAddress(wallet.address);
    if (wallet.address !== this.address)
      throw new Error("Your wallet has switched to another address. Switch back, or confirm the new one above.");
    return wallet;
  }

  render(): void {
    const { name, address, selectedAddress } = this;
    const createButton = (label: string, link: Record<string, string>) => [
      " ",
      createElement("button", { class: "link", "data-action": "link-wallet", ...link }, label),
    ];
    const otherNames = [...listProviders().keys()].filter((other) => other !== name);
    const content: (Node | string)[] = [
      name === undefined ? "No wallet is connected to this account." : `Wallet: ${name} ${address ?? ""}`,
      ...otherNames.flatMap((other) => createButton(`Use ${other}`, { "data-name": other })),
    ];
    if (name !== undefined && selectedAddress !== undefined && selectedAddress !== address) {
      const warning =
        ` Your wallet has switched to ${selectedAddress}, and the earlier account is still open here: a deposit ` +
        "would be credited to it. To open the new address's own account, sign out and connect again.";
      const link = { "data-name": name, "data-address": selectedAddress };
      content.push(createSpan("warning", warning), ...createButton("Use the new address with this account", link));
    }
    setContent("linked-wallet", ...content);
  }

  private setSelectedAddress(address: Address | undefined): void {
    this.selectedAddress = address;
    if (address !== undefined && this.address === undefined) this.store.setLink({ name: this.name, address });
  }
}
