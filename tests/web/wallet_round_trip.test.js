// A new wallet in headless Chromium on a new devnet: its keys, its deposit, its trades and its withdrawal.
import assert from "node:assert/strict";
import { hkdfSync } from "node:crypto";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";

import { secp256k1 } from "@noble/curves/secp256k1.js";
import { entropyToMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { deriveKeys, formatAccountId } from "@tuvalo/sdk";
import { bytesToHex, hashMessage, hexToBytes } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { parseSiweMessage } from "viem/siwe";

import { waitUntil } from "../harness/devnet.js";
import { waitForRow, waitForText } from "./browser_testing.js";
import {
  clickButton,
  connectAndMint,
  fillTicket,
  PageDevnet,
  redeemWithdrawal,
  sendDeposit,
} from "./trading_page_testing.js";

let cluster;

before(async () => {
  cluster = await PageDevnet.start("--dispute-seconds", 3);
});
after(() => cluster?.stop());

const readPhrase = async (page) => (await page.locator("#phrase li").allTextContents()).join(" ");
const readStorage = (page) => page.evaluate(() => JSON.stringify(localStorage));

async function reloadTransfers(page) {
  await page.reload();
  await clickButton(page, "Deposit or withdraw");
}

async function confirmBackup(page, phrase) {
  await clickButton(page, "I have written them down");
  const numbers = (await page.textContent("#backup-question")).match(/\d+/g);
  await page.fill("#backup-answer", numbers.map((number) => phrase.split(" ")[number - 1]).join(" "));
  await clickButton(page, "Confirm");
}

async function signOut(page) {
  await clickButton(page, "Account");
  await clickButton(page, "Sign out");
  await page.locator("#login").waitFor();
}

test("a new wallet deposits, trades, withdraws and has its tokens back, through reloads", async (context) => {
  const { page, wallet } = await cluster.openWithWallet();
  const startTimeMs = performance.now();
  const reportTime = (step) => context.diagnostic(`${step}: ${Math.round(performance.now() - startTimeMs)} ms`);
  await connectAndMint(page);
  reportTime("account and test tokens");
  await sendDeposit(page, "1000");
  await waitForText(page, "transfer-list", /[234] of 4|Credited/);
  await reloadTransfers(page);
  await waitForRow(page, "transfer-list", "Deposit", "1,000.00", "Credited");
  reportTime("deposit credited");
  assert.equal(await wallet.readTokenBalance(), 9_000_000_000n);
  await clickButton(page, "Done");

  await fillTicket(page, { type: "market", size: "0.08" });
  await waitForText(page, "estimate", /at this mark101,000.0.*8,080.00Fee at that price3.636/);
  await page.click("#submit-order");
  await waitForText(page, "ticket-message", "Filled 0.080 at an average of 100,068.75, fee 3.602475 USD");
  await waitForRow(page, "positions", "Long 0.080", "100,068.75");
  assert.match((await waitForRow(page, "activity", "Filled", "100,068.75", "3.602475")).Type, /^Market$/);
  const [badge, panel] = await Promise.all(
    ["#activity .badge", "#activity"].map((id) => page.locator(id).boundingBox()),
  );
  assert.ok(badge.x + badge.width < panel.x + panel.width && badge.y + badge.height < page.viewportSize().height);
  await clickButton(page, "Close…");
  await clickButton(page, "Sell 0.080 BTC");
  await waitForText(page, "positions", "No open positions");
  reportTime("position opened and closed");

  // 1,000 less the spread of 11 and the fees of 3.602475 and 3.597525.
  await clickButton(page, "Deposit or withdraw");
  await waitForText(page, "withdrawable", "981.80");
  await waitForText(page, "withdrawal-fee", "1.00 USD");
  assert.equal(await page.inputValue("#withdrawal-destination"), wallet.account.address);
  await page.fill("#withdrawal-amount", "981.80");
  await clickButton(page, "Withdraw");
  await waitForRow(page, "transfer-list", "Withdrawal", "981.80");
  await reloadTransfers(page);
  await waitUntil("the wallet has its tokens", async () => (await wallet.readTokenBalance()) === 9_980_800_000n);
  reportTime("tokens back");
  await waitForRow(page, "transfer-list", "Withdrawal", "981.80", "Paid");
  assert.equal(await page.locator("#transfer-list tbody tr").count(), 2);

  await clickButton(page, "Done");
  await page.getByRole("radio", { name: "Statement" }).check();
  await waitForRow(page, "activity", "Withdrawal", "-981.80", "0.00");
  await clickButton(page, "Prove complete");
  await waitForText(page, "activity-note", "Proven complete");
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, "Export CSV")]);
  const rows = (await readFile(await download.path(), "utf8")).trim().split("\r\n");
  assert.equal(rows.length, 7);
  assert.match(rows[2], /Z,\d+,taker_fill,"BTCUSDC",buy,100050.0,0.050,2.251125,-2.251125,997.748875,0x[0-9a-f]{64}$/);
});

test("a deposit is tracked without its hash, a declined one is not, and a small withdrawal can be redeemed", async () => {
  const { page, wallet } = await cluster.openWithWallet();
  await connectAndMint(page);
  await sendDeposit(page, "10001");
  await waitForText(page, "deposit-message", "Your wallet has only 10,000.00 USD");
  const isDeposit = ({ params }) => params[0].to.toLowerCase() === cluster.nodes.evm.contract;
  wallet.overrides.eth_sendTransaction = (run, request) =>
    isDeposit(request) ? Promise.reject({ code: 4001, message: "User rejected" }) : run();
  await sendDeposit(page, "50");
  await waitForText(page, "deposit-message", "You declined");
  await waitForText(page, "transfer-list", "no transfers");

  let confirmDeposit;
  wallet.overrides.eth_sendTransaction = (run) => new Promise(() => (confirmDeposit = run));
  await sendDeposit(page, "50");
  await waitUntil("the wallet is asked", () => confirmDeposit);
  await reloadTransfers(page);
  await waitForText(page, "transfer-list", "waiting for your wallet");
  const pids = cluster.nodes.bridges.map(({ pid }) => pid);
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  try {
    await confirmDeposit();
    await waitForText(page, "transfer-list", /[34] of 4/);
  } finally {
    for (const pid of pids) process.kill(pid, "SIGCONT");
  }
  await waitForRow(page, "transfer-list", "50.00", "Credited");

  wallet.overrides = {};
  await page.fill("#withdrawal-amount", "1");
  for (const [address, cause] of [
    ["0xaB5801a7D398351b8bE11C439e05C5B3259aeC9B", "mistyped"],
    [cluster.nodes.evm.contract, "would be lost"],
  ]) {
    await page.fill("#withdrawal-destination", address);
    await clickButton(page, "Withdraw");
    await waitForText(page, "withdrawal-message", cause);
  }
  await page.fill("#withdrawal-destination", wallet.account.address);
  await clickButton(page, "Withdraw");
  await redeemWithdrawal(page);
  assert.equal(await wallet.readTokenBalance(), 9_951_000_000n);
});

test("a wallet opens the same account again, by a message that names the site, and its phrase is the account", async () => {
  const { page, wallet } = await cluster.openWithWallet(await cluster.createContext({ relayUrls: undefined }));
  await clickButton(page, "Connect Test wallet");
  await waitForText(page, "account", "Equity");
  assert.equal(wallet.signedMessages.length, 2);
  const { host, origin } = new URL(page.url());
  // Any change of this text would give every trader a new, empty account.
  assert.equal(
    wallet.signedMessages[0],
    `${host} wants you to sign in with your Ethereum account:\n${wallet.account.address}\n\nThis signature is the secret ` +
      `key of your Tuvalo account. Whoever gets it can take your funds. Sign it only on ${host}.\n\nURI: ${origin}\n` +
      `Version: 1\nChain ID: 31337\nNonce: ${cluster.nodes.chain_id}\nIssued At: 1970-01-01T00:00:00.000Z`,
  );
  assert.equal(parseSiweMessage(wallet.signedMessages[0]).domain, host);

  await clickButton(page, "Write down its recovery phrase");
  const phrase = await readPhrase(page);
  const signature = hexToBytes(await wallet.account.signMessage({ message: wallet.signedMessages[0] }));
  const entropy = hkdfSync("sha256", signature.slice(0, 32), "", "tuvalo/wallet-phrase", 32);
  assert.equal(phrase, entropyToMnemonic(new Uint8Array(entropy), wordlist));
  await confirmBackup(page, phrase);
  await page.locator("#backup-notice").waitFor({ state: "hidden" });
  const account = formatAccountId(deriveKeys(phrase).accountId);
  assert.equal(await page.textContent("#account-id"), account);
  assert.ok(!(await readStorage(page)).includes(phrase.split(" ").slice(0, 2).join(" ")));

  await signOut(page);
  assert.doesNotMatch(await page.evaluate(() => JSON.stringify(sessionStorage)), /secret/);
  await clickButton(page, "Connect Test wallet");
  await waitForText(page, "account", "Equity");
  assert.equal(await page.textContent("#account-id"), account);
  assert.equal(wallet.signedMessages.length, 3);
});

test("a wallet whose signatures vary, or are not its address's, derives no account", async () => {
  const { page, wallet } = await cluster.openWithWallet();
  const secret = generatePrivateKey();
  wallet.account = privateKeyToAccount(secret);
  const signRandomly = (_, { params }) => {
    const options = { prehash: false, extraEntropy: true, format: "recovered" };
    const [recovery, ...signature] = secp256k1.sign(
      hashMessage({ raw: params[0] }, "bytes"),
      hexToBytes(secret),
      options,
    );
    return bytesToHex(Uint8Array.of(...signature, 27 + recovery));
  };
  const checkRefusal = async (sign, cause) => {
    wallet.overrides.personal_sign = sign;
    await clickButton(page, "Connect Test wallet");
    await waitForText(page, "login-message", cause);
  };
  await checkRefusal(signRandomly, "signs differently each time");
  await checkRefusal(() => `0x${"12".repeat(200)}`, "A contract wallet cannot");
  wallet.overrides = {};
  await clickButton(page, "Connect Test wallet");
  await signOut(page);
  await checkRefusal(signRandomly, "no longer signs as it did");
});

test("a phrase that the page makes opens only after its backup, and is stored only under a password", async () => {
  const page = await cluster.openTab(await cluster.createContext());
  await waitForText(page, "wallets", "No Ethereum wallet");
  await clickButton(page, "Create an account with a recovery phrase");
  const phrase = await readPhrase(page);
  await confirmBackup(page, "wrong ".repeat(24));
  await waitForText(page, "backup-message", "not the words");
  assert.ok(await page.isVisible("#login"));
  await confirmBackup(page, phrase);
  await waitForText(page, "account", "Equity");

  await clickButton(page, "Account");
  await page.fill("#new-password", "a long password");
  await clickButton(page, "Save");
  await waitForText(page, "account-message", "Saved");
  assert.ok(!(await readStorage(page)).includes(phrase.split(" ").slice(0, 2).join(" ")));
  await clickButton(page, "Sign out");
  await page.fill("#unlock-password", "another password");
  await clickButton(page, "Unlock");
  await waitForText(page, "login-message", "The password is wrong");
  await page.fill("#unlock-password", "a long password");
  await clickButton(page, "Unlock");
  await waitForText(page, "account", "Equity");
  assert.equal(await page.textContent("#account-id"), formatAccountId(deriveKeys(phrase).accountId));
});

test("on a chain that takes no empty account, the first deposit opens it", async (context) => {
  const fullChain = await PageDevnet.start("--set-chain", "parameters.max_unfunded_account_count=0");
  context.after(() => fullChain.stop());
  const { page } = await fullChain.openWithWallet();
  await connectAndMint(page);
  await waitForText(page, "account", "opens it with its first deposit");
  await sendDeposit(page, "20");
  await waitForRow(page, "transfer-list", "Deposit", "20.00", "Credited");
  await waitForText(page, "account", /^Equity20.00/);
  await waitUntil("the deposit has one row", async () => (await page.locator("#transfer-list tbody tr").count()) === 1);
});

test("the page refuses a chain other than the pinned one, and a mistyped configuration", async () => {
  const otherChain = await cluster.openTrader(0, await cluster.createContext({ chainId: "ab".repeat(32) }));
  await waitForText(otherChain, "banner", /Connecting.*wrong_chain/);
  assert.ok(await otherChain.isHidden("#workspace"));
  const mistyped = await cluster.openTab(await cluster.createContext({ relays: [] }));
  await waitForText(mistyped, "banner", "unknown field relays");
});
