// A devnet with the trading page, a wallet for it, and a network path to its relay that can fail.
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { join } from "node:path";

import { createWalletClient, erc20Abi, hexToBigInt, http, publicActions } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { foundry } from "viem/chains";

import { writeKeyFile } from "../../sdk/typescript/test/support.js";
import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import { sourceDirectory, waitUntil } from "../harness/devnet.js";
import { createContext, openTab, waitForRow, waitForText } from "./browser_testing.js";

process.env.TUVALO_CONTRACTS_DIRECTORY = join(sourceDirectory, "build/contracts");
process.env.TUVALO_PAGE_DIRECTORY = join(sourceDirectory, "build/web");

/** It holds a new key, confirms every request, starts on another chain, and forwards the rest to the EVM node. */
export class TestWallet {
  account = privateKeyToAccount(generatePrivateKey());
  chainId = "0x1";
  signedMessages = [];
  /** By method. Each takes a function that runs the usual handler. */
  overrides = {};

  constructor(evm) {
    this.token = evm.token;
    this.client = createWalletClient({ account: this.account, chain: foundry, transport: http(evm.url) }).extend(
      publicActions,
    );
  }

  readTokenBalance() {
    return this.client.readContract({
      address: this.token,
      abi: erc20Abi,
      functionName: "balanceOf",
      args: [this.account.address],
    });
  }

  async install(context, name = "Test wallet") {
    await context.exposeFunction(`ask ${name}`, async (request) => {
      const run = () => this.#answer(request);
      try {
        return { result: await (this.overrides[request.method]?.(run, request) ?? run()) };
      } catch ({ code, message, data }) {
        return { error: { code, message, data } };
      }
    });
    await context.addInitScript((walletName) => {
      const request = async (fields) => {
        const { result, error } = await window[`ask ${walletName}`](fields);
        if (error) throw error;
        return result;
      };
      const detail = { info: { name: walletName }, provider: { request } };
      addEventListener("eip6963:requestProvider", () =>
        dispatchEvent(new CustomEvent("eip6963:announceProvider", { detail })),
      );
    }, name);
  }

  async #answer({ method, params }) {
    if (method === "eth_requestAccounts" || method === "eth_accounts") return [this.account.address];
    if (method === "eth_chainId") return this.chainId;
    if (method === "wallet_addEthereumChain") return null;
    if (method === "wallet_switchEthereumChain") return ((this.chainId = params[0].chainId), null);
    if (method === "personal_sign") {
      this.signedMessages.push(Buffer.from(params[0].slice(2), "hex").toString());
      return this.account.signMessage({ message: { raw: params[0] } });
    }
    if (method !== "eth_sendTransaction") return this.client.request({ method, params });
    const [{ to, data, value = "0x0" }] = params;
    return this.client.sendTransaction({ to, data, value: hexToBigInt(value) });
  }
}

// An encrypted bundle is longer than this, and every other message of a trader is shorter.
const minBundleBytes = 300;

/** A TCP proxy in front of the relay. */
class FaultyPath {
  isCut = false;
  /** What the page sent, so that a test can deliver it late. */
  #heldBundle;
  #onBundle;
  #sockets = new Set();

  async start(relayUrl) {
    this.server = createServer((page) => {
      const relay = connect(new URL(relayUrl).port, "127.0.0.1");
      for (const [socket, other] of [
        [page, relay],
        [relay, page],
      ]) {
        this.#sockets.add(socket.setNoDelay().on("error", () => {}));
        socket.on("close", () => (this.#sockets.delete(socket), this.isCut || other.destroy()));
      }
      let chunkCount = 0;
      page.on("data", (bytes) => {
        if (this.isCut) return;
        if (chunkCount++ === 0 || bytes.length < minBundleBytes || !this.#onBundle) return relay.write(bytes);
        this.isCut = true;
        this.#heldBundle = () => relay.write(bytes);
        this.#onBundle();
      });
      relay.on("data", (bytes) => this.isCut || page.write(bytes));
    }).listen(0, "127.0.0.1");
    await once(this.server, "listening");
    this.url = `ws://127.0.0.1:${this.server.address().port}`;
  }

  /** Runs `sendAction`, and cuts the path at its bundle, which is held. */
  async cutAtBundle(sendAction) {
    const isHeld = new Promise((resolve) => (this.#onBundle = resolve));
    await sendAction();
    await isHeld;
    this.#onBundle = undefined;
  }

  deliverHeldBundle() {
    this.#heldBundle();
  }

  /** The action reaches the validator, and no reply reaches the page until `restore`. */
  async loseReply(sendAction) {
    await this.cutAtBundle(sendAction);
    this.deliverHeldBundle();
  }

  restore() {
    for (const socket of this.#sockets) socket.destroy();
    [this.isCut, this.#onBundle] = [false, undefined];
  }
}

export class PageDevnet extends GatewayDevnet {
  /** Trader 3 quotes 0.05 BTC at 5, 10 and 20 basis points on each side of 100,000. */
  static async start(...options) {
    const started = Object.assign(new PageDevnet(), await GatewayDevnet.start("--page", ...options));
    process.env.XDG_STATE_HOME = started.devnet.scratchDirectory;
    started.nodes = await started.devnet.readNodes();
    started.observerUrl = started.nodes.observers[0].http_url;
    started.path = new FaultyPath();
    await started.path.start(started.nodes.relay.url);
    return started;
  }

  openTab(context) {
    const { page, evm, bridges } = this.nodes;
    return openTab(context, page.url, [this.observerUrl, evm.url, ...bridges.map(({ url }) => url)]);
  }

  /** `changes` replace fields of config.json. */
  async createContext(changes) {
    const context = await createContext();
    await context.route("**/config.json", async (route) =>
      route.fulfill({ json: { ...(await (await route.fetch()).json()), ...changes } }),
    );
    return context;
  }

  /** Opens a devnet trader's account with its key file, by default in a new browser that connects through `path`. */
  async openTrader(index, context) {
    const page = await this.openTab(context ?? (await this.createContext({ relayUrls: [this.path.url] })));
    await page.click("summary");
    await page.fill("#secret", (await readFile(await writeKeyFile(this.devnet, index), "utf8")).trim());
    await page.press("#secret", "Enter");
    return page;
  }

  /** Opens the page as its host serves it, with a new wallet, and returns both. */
  async openWithWallet(context) {
    context ??= await createContext();
    const wallet = new TestWallet(this.nodes.evm);
    await wallet.install(context);
    return { page: await this.openTab(context), wallet };
  }

  async listOpenOrders(traderIndex) {
    return (await this.runTerminal(traderIndex, "order list")).orders;
  }

  async stop() {
    this.path.restore();
    this.path.server.close();
    await super.stop();
  }
}

/** The page has read the account, and its registration has ended, so the next bundle is the test's. */
export const waitForAccount = (page) => waitForText(page, "account", /^Equity/);

export async function fillTicket(page, { side = "Buy", type = "limit", ...fields }) {
  await waitForAccount(page);
  await page.getByRole("radio", { name: side }).check();
  await page.selectOption("#order-type", type);
  for (const [id, value] of Object.entries(fields)) await page.fill(`#${id}`, value);
}

/** On a slow machine an earlier order may have got a notice, so this confirms any. */
export async function submitOrder(page, fields) {
  await fillTicket(page, fields);
  await waitUntil("the ticket takes an order", async () => {
    if (await page.isVisible("#additional-order")) await page.check("#additional-order");
    return page.isEnabled("#submit-order");
  });
  await page.click("#submit-order");
}

export const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();

export async function connectAndMint(page) {
  await clickButton(page, "Connect Test wallet");
  await clickButton(page, "Deposit or withdraw");
  await clickButton(page, "Get test tokens");
  await waitForText(page, "deposit-message", "has received");
}

export async function sendDeposit(page, amount) {
  await page.fill("#deposit-amount", amount);
  await clickButton(page, "Deposit");
}

/** For a withdrawal that no bridge relays, and so needs its checkpoint too. */
export async function redeemWithdrawal(page) {
  for (const step of ["waiting to be submitted", "ready to be paid"]) {
    await waitForText(page, "transfer-list", step);
    await waitUntil("the last transaction has ended", async () => (await page.textContent("#deposit-message")) === "");
    await clickButton(page, "Redeem");
  }
  await waitForRow(page, "transfer-list", "Withdrawal", "Paid");
}
