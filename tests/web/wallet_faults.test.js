// Deposits and withdrawals in headless Chromium, with a wallet, a bridge or a contract that misbehaves.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { encodeAbiParameters, getAddress, parseGwei, toFunctionSelector } from "viem";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { waitForRow, waitForText } from "./browser_testing.js";
import {
  clickButton,
  connectAndMint,
  PageDevnet,
  redeemWithdrawal,
  sendDeposit,
  TestWallet,
} from "./trading_page_testing.js";

const unknownHash = `0x${"12".repeat(32)}`;
let cluster;

before(async () => {
  cluster = await PageDevnet.start("--dispute-seconds", 3);
});
after(() => cluster?.stop());

const isDeposit = ({ params }) => params[0].to.toLowerCase() === cluster.nodes.evm.contract;
/** Oldest first. */
const listProgress = async (page) => (await page.locator("#transfer-list .badge").allTextContents()).reverse();

async function openFundedWallet(context) {
  const opened = await cluster.openWithWallet(context);
  await connectAndMint(opened.page);
  return opened;
}

/** `handle` replaces the wallet's answer to the next deposit transaction. */
function overrideDeposit(wallet, handle) {
  wallet.overrides.eth_sendTransaction = (run, request) => {
    if (!isDeposit(request)) return run();
    delete wallet.overrides.eth_sendTransaction;
    return handle(run);
  };
}

async function openTransfers(traderIndex, context) {
  const page = await cluster.openTrader(traderIndex, context);
  await waitForText(page, "account", "Equity");
  await clickButton(page, "Deposit or withdraw");
  return page;
}

async function sendWithdrawal(page, amount, destination) {
  await page.fill("#withdrawal-amount", amount);
  await page.fill("#withdrawal-destination", destination);
  await clickButton(page, "Withdraw");
}

test("B38: a smaller allowance is set to zero before the next approval, as USDT requires", async () => {
  const { page, wallet } = await openFundedWallet();
  const approvedAmounts = [];
  wallet.overrides.eth_sendTransaction = (run, request) => {
    if (!isDeposit(request)) approvedAmounts.push(BigInt(`0x${request.params[0].data.slice(-64)}`));
    const isFirstDeposit = isDeposit(request) && approvedAmounts.length === 1;
    return isFirstDeposit ? Promise.reject({ code: 4001, message: "User rejected the request." }) : run();
  };
  await sendDeposit(page, "100");
  await waitForText(page, "deposit-message", "declined");
  await sendDeposit(page, "200");
  await waitForText(page, "transfer-list", "Credited");
  assert.deepEqual(approvedAmounts, [100_000_000n, 0n, 200_000_000n]);
});

test("W26: the credit of a repeated deposit does not go to an earlier one that the wallet dropped", async () => {
  const { page, wallet } = await openFundedWallet();
  overrideDeposit(wallet, () => unknownHash);
  await sendDeposit(page, "50");
  await waitUntil("the deposit is sent", async () => (await page.inputValue("#deposit-amount")) === "");
  overrideDeposit(wallet, () => Promise.reject({ code: -32603, message: "Internal error" }));
  await sendDeposit(page, "50");
  await waitForText(page, "deposit-message", "The wallet failed");
  await sendDeposit(page, "50");
  await waitForText(page, "transfer-list", "Credited");
  await waitUntil("each deposit has one row", async () => (await listProgress(page)).length === 3);
  const [dropped, failed, repeated] = await listProgress(page);
  assert.equal(repeated, "Credited");
  for (const progress of [dropped, failed]) assert.match(progress, /^Not found/);
  assert.equal(await wallet.readTokenBalance(), 9_950_000_000n);
});

test("a deposit that the wallet replaces with a faster one is credited once, also with the dialog closed", async () => {
  const { page, wallet } = await openFundedWallet();
  let sendReplacement;
  overrideDeposit(wallet, (run) => ((sendReplacement = run), unknownHash));
  await sendDeposit(page, "60");
  await waitUntil("the deposit is sent", async () => (await page.inputValue("#deposit-amount")) === "");
  await clickButton(page, "Done");
  const hash = await sendReplacement();
  await waitForText(page, "account", /^Equity60.00/);
  await clickButton(page, "Deposit or withdraw");
  await waitUntil("the deposit has one row", async () => String(await listProgress(page)) === "Credited");
  assert.equal(await page.locator(`#transfer-list [title="${hash}"]`).count(), 1);
});

test("W26: a successful transaction that made no deposit is not shown as one", async () => {
  const { page, wallet } = await openFundedWallet();
  overrideDeposit(wallet, () => wallet.client.sendTransaction({ to: wallet.account.address }));
  await sendDeposit(page, "70");
  await waitForText(page, "transfer-list", /Failed|[34] of 4/);
  assert.deepEqual(await listProgress(page), ["Failed: no tokens moved"]);
});

test("W26: a wallet that changes its network or account before a deposit sends none, and leaves no row", async () => {
  const { page, wallet } = await openFundedWallet();
  wallet.overrides.eth_sendTransaction = (run) => run().finally(() => (wallet.chainId = "0x1"));
  await sendDeposit(page, "80");
  await waitForText(page, "deposit-message", /current chain of the wallet/);
  overrideDeposit(wallet, () => Promise.reject({ code: 4100, message: "The account is not authorized" }));
  await sendDeposit(page, "80");
  await waitForText(page, "deposit-message", /not been authorized/);
  await waitForText(page, "transfer-list", /no transfers|of 4/);
  assert.deepEqual(await listProgress(page), []);
  assert.equal(await wallet.readTokenBalance(), 10_000_000_000n);
});

test("W26: an approval that the wallet cancels is not taken for a success", async () => {
  const { page, wallet } = await openFundedWallet();
  const { client, account } = wallet;
  const approvalNonce = (await client.getTransactionCount({ address: account.address })) + 1;
  // It stays pending, because the nonce before it is unused.
  wallet.overrides.eth_sendTransaction = (_, { params: [{ to, data }] }) =>
    client.sendTransaction({ to, data, nonce: approvalNonce });
  let hasReadTransaction = false;
  wallet.overrides.eth_getTransactionByHash = (run) => run().finally(() => (hasReadTransaction = true));
  await sendDeposit(page, "90");
  await waitUntil("the page has read the approval", () => hasReadTransaction);
  const fees = { maxFeePerGas: parseGwei("100"), maxPriorityFeePerGas: parseGwei("50") };
  for (const nonce of [approvalNonce, approvalNonce - 1])
    await client.sendTransaction({ to: account.address, nonce, ...fees });
  await waitForText(page, "deposit-message", /cancelled|failed/);
  assert.equal(await page.textContent("#deposit-message"), "Your wallet cancelled the transaction.");
});

test("W29: a withdrawal that no bridge relays can be redeemed after the browser's data is cleared", async () => {
  const { page, wallet } = await openFundedWallet();
  await sendDeposit(page, "1");
  await waitForText(page, "withdrawable", "1.00");
  await sendWithdrawal(page, "1", wallet.account.address);
  await waitForRow(page, "transfer-list", "Withdrawal");
  await page.context().close();

  const context = await cluster.createContext();
  await wallet.install(context);
  const newPage = await cluster.openTab(context);
  await clickButton(newPage, "Connect Test wallet");
  await newPage.getByRole("radio", { name: "Statement" }).check();
  // The deposit and the withdrawal cancel out, and both are listed.
  await waitForRow(newPage, "activity", "Deposit", "+1.00");
  await waitForText(newPage, "activity-note", /up to block [\d,]+\..*could have withheld/);
  await clickButton(newPage, "Withdrawal");
  await redeemWithdrawal(newPage);
  assert.equal(await wallet.readTokenBalance(), 10_000_000_000n);
  await clickButton(newPage, "Done");
  await clickButton(newPage, "Withdrawal");
  assert.deepEqual(await listProgress(newPage), ["Paid"]);
});

test("W27: a withdrawal to the token's own contract is refused, and an address without a checksum is marked", async () => {
  const page = await openTransfers(0);
  await sendWithdrawal(page, "5", cluster.nodes.evm.token);
  await waitForText(page, "withdrawal-message", /lost|took effect/);
  assert.match(await page.textContent("#withdrawal-message"), /would be lost/);
  await waitForText(page, "destination-warning", "cannot be detected");
  await page.fill("#withdrawal-destination", getAddress(cluster.nodes.evm.token));
  await page.locator("#destination-warning").waitFor({ state: "hidden" });
});

test("W28: the contract, not a bridge, gives the fee and a hold before a withdrawal", async () => {
  const context = await cluster.createContext();
  await context.route("**/v1/status", (route) => route.fulfill({ json: { relay_fee_micro_usd: 0, is_locked: true } }));
  const { page, wallet } = await openFundedWallet(context);
  await waitForText(page, "withdrawal-fee", "takes 1.00 USD");
  assert.ok(await page.isHidden("#bridge-warning"));
  wallet.overrides.eth_call = (run, { params }) =>
    params[0].data === toFunctionSelector("holdEndTime()")
      ? encodeAbiParameters([{ type: "uint64" }], [2n ** 40n])
      : run();
  await waitForText(page, "bridge-warning", "on hold");
});

test("W28: without a wallet, the bridges report a hold, a refused payment and a partial one, and never Paid", async () => {
  const context = await cluster.createContext();
  let report = { state: "payable", has_failed_transfer: true, call_data: null };
  let status = { relay_fee_micro_usd: -5, is_held: true };
  await context.route("**/v1/withdrawals/*", (route) => route.fulfill({ json: report }));
  await context.route("**/v1/status", (route) => route.fulfill({ json: status }));
  const page = await openTransfers(1, context);
  await waitForText(page, "bridge-warning", "on hold");
  await waitForText(page, "withdrawal-fee", "a fixed fee");
  status = { relay_fee_micro_usd: 1_000_000 };
  await waitForText(page, "withdrawal-fee", "takes 1.00 USD");
  await sendWithdrawal(page, "100", `0x${"ab".repeat(20)}`);
  await waitForText(page, "transfer-list", "The token refused the payment");
  report = { state: "payable", paid_micro_usd: 40_000_000 };
  await waitForText(page, "transfer-list", "paid in part");
  report = { state: "paid", payout_time_s: "<b>", call_data: 7 };
  await waitForRow(page, "transfer-list", "100.00", "4 of 4: paid, says a bridge, and not yet seen as final");
});

test("a page whose configuration names another token asks the wallet for nothing", async () => {
  const { bridge } = await (await fetch(`${cluster.nodes.page.url}config.json`)).json();
  const context = await cluster.createContext({ bridge: { ...bridge, token: bridge.contract } });
  const { page, wallet } = await cluster.openWithWallet(context);
  wallet.overrides.eth_sendTransaction = () => assert.fail("the wallet was asked");
  await clickButton(page, "Connect Test wallet");
  await clickButton(page, "Deposit or withdraw");
  await sendDeposit(page, "10");
  await waitForText(page, "deposit-message", "holds another token");
});

test("W40: a wallet's other address neither deposits nor becomes the destination until the trader confirms it", async () => {
  const { page, wallet } = await openFundedWallet();
  const firstAddress = wallet.account.address;
  wallet.account = new TestWallet(cluster.nodes.evm).account;
  await waitForText(page, "linked-wallet", `has switched to ${wallet.account.address}`);
  await sendDeposit(page, "10");
  await waitForText(page, "deposit-message", "has switched to another address");
  assert.equal(await page.inputValue("#withdrawal-destination"), firstAddress);
  await clickButton(page, "Use the new address with this account");
  await waitUntil(
    "the destination has changed",
    async () => (await page.inputValue("#withdrawal-destination")) === wallet.account.address,
  );
});

test("W40: with two wallets, an account that a password opens uses its own, and another account asks", async () => {
  const context = await cluster.createContext();
  const otherWallet = new TestWallet(cluster.nodes.evm);
  await otherWallet.install(context, "Other wallet");
  const { page, wallet } = await openFundedWallet(context);
  await clickButton(page, "Done");
  await clickButton(page, "Account");
  await page.fill("#new-password", "a long password");
  await clickButton(page, "Save");
  await waitForText(page, "account-message", "Saved");
  await page.close();

  const tab = await cluster.openTab(context);
  await tab.fill("#unlock-password", "a long password");
  await clickButton(tab, "Unlock");
  await clickButton(tab, "Deposit or withdraw");
  await sendDeposit(tab, "10");
  await waitForRow(tab, "transfer-list", "Credited");
  assert.equal(await wallet.readTokenBalance(), 9_990_000_000n);

  const keyFileTab = await openTransfers(3, context);
  await sendDeposit(keyFileTab, "10");
  await waitForText(keyFileTab, "deposit-message", "Choose your wallet");
  assert.equal(otherWallet.chainId, "0x1", "the other wallet was asked to switch its chain");
  await clickButton(keyFileTab, "Use Test wallet");
  await waitForText(keyFileTab, "linked-wallet", `Test wallet ${wallet.account.address}`);
});

test("W41: a withdrawal's progress is unknown while no bridge answers", async () => {
  const context = await cluster.createContext();
  let handleRequest = (route) => route.fulfill({ status: 404, json: { error: "not published yet" } });
  await context.route("**/v1/withdrawals/*", (route) => handleRequest(route));
  const page = await openTransfers(3, context);
  await sendWithdrawal(page, "100", `0x${"ab".repeat(20)}`);
  await waitForText(page, "transfer-list", "1 of 4: waiting");
  handleRequest = (route) => route.abort();
  await waitForText(page, "transfer-list", "Unknown: no bridge has answered");
});

test("W51, W52: a wallet that hides its address stops no progress, and Redeem outlasts the bridges", async () => {
  const context = await cluster.createContext();
  const wallet = new TestWallet(cluster.nodes.evm);
  wallet.chainId = "0x7a69";
  wallet.overrides.eth_accounts = () => Promise.reject({ code: 4100, message: "Unauthorized" });
  await wallet.install(context);
  let handleRequest = (route) => route.fulfill({ json: { state: "waiting_for_checkpoint", call_data: "0x00" } });
  await context.route("**/v1/withdrawals/*", (route) => handleRequest(route));
  const page = await openTransfers(3, context);
  await sendWithdrawal(page, "1", `0x${"ab".repeat(20)}`);
  await waitForText(page, "transfer-list", "waiting to be submitted");
  handleRequest = (route) => route.abort();
  await waitForRow(page, "transfer-list", "Unknown: no bridge has answered", "Redeem");
});

test("W53: a deposit that is confirmed after a reload is tracked, however late the dialog is opened", async () => {
  const { page, wallet } = await openFundedWallet();
  await page.evaluate(() => {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (record, key) {
      return put.call(this, { ...record, transfers: record.transfers.map((row) => ({ ...row, timeMs: 0 })) }, key);
    };
  });
  let confirmDeposit;
  overrideDeposit(wallet, (run) => new Promise(() => (confirmDeposit = run)));
  await sendDeposit(page, "20");
  await waitUntil("the wallet is asked", () => confirmDeposit);
  await page.reload();
  await waitForText(page, "chain-state", "Live");
  const hash = await confirmDeposit();
  await wallet.client.waitForTransactionReceipt({ hash, pollingInterval: 100 });
  await clickButton(page, "Deposit or withdraw");
  await page.locator(`#transfer-list [title="${hash}"]`).waitFor();
});

test("W41: a deposit whose prompt outlasts a reload has no row, and a change of network ends an approval", async () => {
  const { page, wallet } = await openFundedWallet();
  overrideDeposit(wallet, () => new Promise(() => {}));
  await sendDeposit(page, "20");
  await waitForRow(page, "transfer-list", "1 of 4: waiting for your wallet");
  await waitForText(page, "deposit-message", "Step 2 of 2");
  await page.reload();
  await clickButton(page, "Deposit or withdraw");
  await waitForText(page, "transfer-list", "A deposit of 20.00 USD was waiting");
  assert.deepEqual(await listProgress(page), []);

  wallet.overrides.eth_sendTransaction = () => ((wallet.chainId = "0x1"), unknownHash);
  await sendDeposit(page, "30");
  await waitForText(page, "deposit-message", "Switch back");
});

test("W43: a wallet's node that is down, and a mistyped recipient, get messages in a trader's words", async () => {
  const { page, wallet } = await openFundedWallet();
  wallet.overrides.eth_call = () => Promise.reject({ code: -32603, message: "Failed to fetch" });
  await sendDeposit(page, "10");
  for (const id of ["deposit-message", "stale-notice"])
    await waitForText(page, id, /its network does not answer. Check your wallet.$/);

  const fundedPage = await openTransfers(3);
  await fundedPage.fill("#transfer-amount", "1,000.00");
  await fundedPage.fill("#transfer-recipient", "0xab");
  await clickButton(fundedPage, "Transfer");
  await waitForText(fundedPage, "transfer-message", /^The recipient is mistyped/);
});

// It leaves the contract locked.
test("W28: a locked bridge is shown before a withdrawal, with or without a wallet, and takes no deposit", async () => {
  const { page } = await openFundedWallet();
  const path = join(cluster.devnet.scratchDirectory, "lock");
  const configOptions = ["--config", cluster.nodes.bridges[0].config_file];
  await runTuvalo("contract", "propose-lock", ...configOptions, "--output", path);
  const signatureOptions = [];
  for (const index of [0, 1]) {
    const keyDirectory = join(cluster.devnet.directory, `validator-${index}/keys`);
    await runTuvalo("contract", "sign", path, "--keys", keyDirectory, "--output", `${path}.${index}`);
    signatureOptions.push("--signature", `${path}.${index}`);
  }
  await runTuvalo("contract", "submit", path, ...signatureOptions, ...configOptions);
  await waitForText(page, "bridge-warning", "is locked");
  await sendDeposit(page, "10");
  await waitForText(page, "deposit-message", "takes no deposits");

  const pageWithoutWallet = await openTransfers(2);
  await waitForText(pageWithoutWallet, "bridge-warning", "is locked");
  await sendWithdrawal(pageWithoutWallet, "100", `0x${"ab".repeat(20)}`);
  await waitForText(pageWithoutWallet, "transfer-list", "The bridge is locked");
});
