// Deposits and withdrawals, and the progress of each.
import { parseAccountId } from "@tuvalo/sdk";
import { hexToBytes, isAddress, isAddressEqual, pad, zeroAddress } from "viem";

import {
  createElement,
  createSpan,
  getElement,
  getInput,
  onAction,
  onSubmit,
  setContent,
  setTable,
} from "../common/dom.js";
import type { Column } from "../common/dom.js";
import { formatDateTime, formatName } from "../common/format.js";
import { maxSubAccountIndex } from "./account_keys.js";
import { isInProgress, isInterrupted, matchCredits } from "./account_record.js";
import type { Deposit, TransferRecord, Withdrawal } from "./account_record.js";
import type { AccountSession, PageOperation } from "./account_session.js";
import { BridgeContract, getRecipient } from "./bridge_contract.js";
import type { BridgeStatus, WithdrawalReport } from "./bridge_contract.js";
import { getDialog, getValue, readCount, readInteger, runTask } from "./controls.js";
import { formatExactUsd } from "./figures.js";
import type { LinkedWallet } from "./linked_wallet.js";
import { listUnconfirmedActions } from "./outcomes.js";
import { SubmissionLine } from "./submission_line.js";
import { describeError } from "./wallet.js";
import type { EvmClient } from "./wallet.js";

type Progress = [label: string, className: string];

/** An interrupted deposit that has no log by then counts as declined. */
const interruptedDepositTimeoutMs = 3_600_000;
const interruptedText = "waiting for your wallet at the last reload. It gets a row if you confirm it there.";

const depositProgress: Record<Deposit["state"], Progress> = {
  interrupted: ["Unknown", "muted"],
  signing: ["1 of 4: waiting for your wallet", "warning"],
  sent: ["2 of 4: sent", "warning"],
  missing: ["Not found: check your wallet", "bad"],
  included: ["3 of 4: waiting until its block is final", "warning"],
  final: ["4 of 4: the validators are crediting it", "warning"],
  credited: ["Credited", "good"],
  failed: ["Failed: no tokens moved", "bad"],
  untracked: ["Not tracked: see your statement", "muted"],
};

function describeWithdrawal(
  { isPaid }: Withdrawal,
  report: WithdrawalReport | undefined,
  isAnswered = false,
): Progress {
  if (isPaid) return ["Paid", "good"];
  if (!isAnswered) return ["Unknown: no bridge has answered", "muted"];
  if (report?.state === "paid") return ["4 of 4: paid, says a bridge, and not yet seen as final", "warning"];
  if (report?.state === "locked") return ["The bridge is locked: it waits for the validators", "bad"];
  if (report?.state === "payable" && report.has_failed_transfer)
    return ["The token refused the payment for now", "bad"];
  if (report?.state === "payable" && report.paid_micro_usd > 0)
    return ["3 of 4: paid in part, at the bridge's limit", "warning"];
  if (report?.state === "payable") return ["3 of 4: ready to be paid", "warning"];
  if (report?.state === "waiting_for_checkpoint" && report.call_data)
    return ["1 of 4: signed, and waiting to be submitted", "warning"];
  if (report?.state !== "in_dispute") return ["1 of 4: waiting for the validators' signatures", "warning"];
  const endTime = new Date(1000 * Number(report.payout_time_s)).getTime();
  return [`2 of 4: safety delay${endTime > 0 ? ` until ${formatDateTime(endTime).slice(11)}` : ""}`, "warning"];
}

function describeRestriction(status: BridgeStatus | undefined): string {
  const effect = "A withdrawal leaves your account at once, and is paid only after";
  if (status?.isLocked) return `The bridge is locked. ${effect} the validators have recovered it, which can take long.`;
  return status?.isHeld ? `The bridge is on hold. ${effect} the hold, which the validators can extend.` : "";
}

/** An address in one case has no checksum. */
function describeDestination(): string {
  const address = getValue("withdrawal-destination").toLowerCase();
  const isWalletAddress = address === getInput("withdrawal-destination").defaultValue.toLowerCase();
  const isUnchecked = isAddress(address) && !isWalletAddress && getValue("withdrawal-destination") === address;
  return isUnchecked ? "This address has no capitals, so a typing error cannot be detected. Compare every digit." : "";
}

function checkAccountId(text: string): string {
  try {
    parseAccountId(text);
    return text;
  } catch (cause) {
    const form = 'Enter a sub-account\'s number, or paste the whole account id, which starts with "tuvalo1".';
    throw new Error(`The recipient is mistyped. ${form}`, { cause });
  }
}

function describeReference(row: TransferRecord): string {
  if (row.kind === "withdrawal") return `${row.id.slice(2)} to ${getRecipient(row)}`;
  return row.kind === "deposit" ? (row.transactionHash ?? "") : "";
}

export class Transfers {
  private readonly contract: BridgeContract;
  private readonly withdrawalLine: SubmissionLine;
  private readonly transferLine: SubmissionLine;
  private readonly reports = new WeakMap<Withdrawal, WithdrawalReport>();
  private readonly isAnswered = new WeakMap<Withdrawal, boolean>();
  private status: BridgeStatus | undefined;
  private tokenBalance: bigint | undefined;

  constructor(
    private readonly session: AccountSession,
    private readonly wallet: LinkedWallet,
    private readonly getSubAccount: (index: number) => string,
  ) {
    const { bridge } = session.config;
    this.contract = new BridgeContract(session.config);
    this.withdrawalLine = new SubmissionLine(session, "withdrawal-message");
    this.transferLine = new SubmissionLine(session, "transfer-message");
    getElement("faucet").hidden = bridge.devnetRpcUrl === undefined;
    onAction("open-transfers", () => getDialog("transfers").showModal());
    onAction("mint", () =>
      runTask("deposit-message", async (report) => {
        report("Confirm the test tokens in your wallet.");
        await this.contract.mintTestTokens(await wallet.connect());
        report("Your wallet has received 10,000 test USD, and gas.");
      }),
    );
    onSubmit("deposit-form", () =>
      runTask("deposit-message", async (report) => {
        const amount = readCount("deposit-amount", "amount");
        await this.contract.sendDeposit(session, await wallet.connect(), amount, report);
        getInput("deposit-amount").value = "";
        report("");
      }),
    );
    onSubmit("withdrawal-form", () => {
      if (this.withdrawalLine.submit(() => this.prepareWithdrawal())) getInput("withdrawal-amount").value = "";
    });
    onSubmit("transfer-form", () => {
      if (this.transferLine.submit(() => this.prepareTransfer())) getInput("transfer-amount").value = "";
    });
    onAction("redeem", ({ id }) =>
      runTask("deposit-message", async (report) => {
        report("Confirm the transaction in your wallet.");
        await this.redeemWithdrawal(id);
        report("");
      }),
    );
    onAction("stop-tracking", ({ time }) => {
      for (const transfer of session.record.transfers) {
        if (transfer.kind === "deposit" && transfer.timeMs === Number(time)) transfer.state = "untracked";
      }
      session.publishChange();
    });
  }

  /** The wallet's node and the bridges are asked only while the dialog is open. */
  async updateProgress(): Promise<void> {
    if (!getDialog("transfers").open) return;
    await this.readProgress().catch((cause: unknown) => {
      throw new Error(describeError(cause), { cause });
    });
  }

  private async readProgress(): Promise<void> {
    const client = await this.wallet.findClient();
    const pending = this.session.record.transfers.filter(isInProgress);
    await Promise.all([
      this.updateStatus(client),
      this.updateWallet(client),
      this.updateDeposits(
        client,
        pending.filter((row) => row.kind === "deposit"),
      ),
      ...pending.filter((row) => row.kind === "withdrawal").map((row) => this.updateWithdrawal(client, row)),
    ]);
  }

  render(): void {
    const { snapshot, record, isLive } = this.session;
    const formatLimit = (amount: bigint | undefined) =>
      `Amount, USD${amount === undefined ? "" : ` (up to ${formatExactUsd(amount)})`}`;
    this.wallet.render();
    // A default value never replaces what the trader has typed.
    const [field, address] = [getInput("withdrawal-destination"), this.wallet.address ?? ""];
    if (field.defaultValue !== address) field.defaultValue = address;
    setContent("wallet-balance", formatLimit(this.tokenBalance));
    setContent("withdrawable", formatLimit(snapshot?.withdrawable));
    const restriction = describeRestriction(this.status);
    getElement("bridge-warning").hidden = restriction === "";
    setContent("bridge-warning", restriction);
    setContent("destination-warning", describeDestination());
    const fee = this.status?.relayFee === undefined ? "a fixed fee" : `${formatExactUsd(this.status.relayFee)} USD`;
    setContent(
      "withdrawal-fee",
      `The bridge takes ${fee} from each withdrawal. One of at most that amount is free, and you redeem it yourself, in two steps.`,
    );
    getInput("deposit").disabled = !isLive;
    getInput("withdraw").disabled = !isLive || this.withdrawalLine.isSending;
    getInput("transfer").disabled = !isLive || this.transferLine.isSending;
    this.withdrawalLine.render();
    this.transferLine.render();
    const columns: Column<TransferRecord>[] = [
      ["Seen, UTC", ({ timeMs }) => formatDateTime(timeMs).slice(5), "muted"],
      ["Kind", (row) => createElement("span", { title: describeReference(row) }, formatName(row.kind))],
      ["USD", ({ amount }) => formatExactUsd(amount), "number"],
      ["Progress", (row) => this.createProgress(row)],
      ["", (row) => this.createControl(row)],
    ];
    const rows = record.transfers.filter((row) => !isInterrupted(row)).toReversed();
    setTable("transfer-rows", columns, rows, "This browser has seen no transfers yet.");
    const createNote = ({ amount }: TransferRecord) =>
      createElement("p", { class: "muted" }, `A deposit of ${formatExactUsd(amount)} USD was ${interruptedText}`);
    setContent("interrupted-deposits", ...record.transfers.filter(isInterrupted).map(createNote));
  }

  private createProgress(row: TransferRecord): HTMLElement {
    if (row.kind === "transfer") {
      const fee = row.fee > 0n ? `, after an activation fee of ${formatExactUsd(row.fee)}` : "";
      return createSpan("badge good", row.amount < 0n ? "Sent" : `Received${fee}`);
    }
    const [label, className] =
      row.kind === "deposit"
        ? depositProgress[row.state]
        : describeWithdrawal(row, this.reports.get(row), this.isAnswered.get(row));
    return createSpan(`badge ${className}`, label);
  }

  private createControl(row: TransferRecord): HTMLElement | string {
    if (row.kind === "transfer") return "";
    if (row.kind === "deposit") {
      const attributes = { class: "link", "data-action": "stop-tracking", "data-time": row.timeMs };
      return isInProgress(row) ? createElement("button", attributes, "Stop tracking") : "";
    }
    const attributes = { class: "link", "data-action": "redeem", "data-id": row.id, title: "With your own gas" };
    return !row.isPaid && this.reports.get(row)?.call_data ? createElement("button", attributes, "Redeem") : "";
  }

  private readAmount(kind: "withdraw" | "transfer", name: string): bigint {
    if (listUnconfirmedActions(this.session, kind).length > 0)
      throw new Error(`An earlier ${name} has a notice at the top of the page. Read and dismiss it first.`);
    const amount = readCount(`${name}-amount`, "amount");
    const withdrawable = this.session.snapshot?.withdrawable ?? amount;
    if (amount > withdrawable) throw new Error(`You can ${kind} up to ${formatExactUsd(withdrawable)} USD.`);
    return amount;
  }

  private prepareTransfer(): [PageOperation, string] {
    const amount = this.readAmount("transfer", "transfer");
    const text = getValue("transfer-recipient");
    const isIndex = /^\d+$/.test(text);
    const recipient = isIndex
      ? this.getSubAccount(readInteger("transfer-recipient", "sub-account", 0, maxSubAccountIndex))
      : checkAccountId(text);
    const description = `The transfer of ${formatExactUsd(amount)} USD to ${isIndex ? "sub-account " : ""}${text}`;
    return [{ kind: "transfer", amount, recipient }, description];
  }

  private prepareWithdrawal(): [PageOperation, string] {
    const amount = this.readAmount("withdraw", "withdrawal");
    const address = getValue("withdrawal-destination");
    if (!isAddress(address))
      throw new Error("The address is mistyped: it is not 0x and 40 digits with the right capitals.");
    const { contract, token } = this.session.config.bridge;
    if ([zeroAddress, contract, token].some((other) => isAddressEqual(other, address)))
      throw new Error("Tokens sent to that address would be lost.");
    const description = `The withdrawal of ${formatExactUsd(amount)} USD to ${address}`;
    return [{ kind: "withdraw", amount, destination: hexToBytes(pad(address)) }, description];
  }

  private async redeemWithdrawal(id: string): Promise<void> {
    const withdrawal = this.session.record.transfers.find(
      (row): row is Withdrawal => row.kind === "withdrawal" && row.id === id,
    );
    const callData = withdrawal && this.reports.get(withdrawal)?.call_data;
    if (callData) await this.contract.redeemWithdrawal(await this.wallet.connect(), callData);
  }

  private async updateStatus(client: EvmClient | undefined): Promise<void> {
    const status = await (client ? this.contract.readStatus(client) : this.contract.fetchStatus());
    this.status = status ?? this.status;
  }

  private async updateWallet(client: EvmClient | undefined): Promise<void> {
    const { address } = this.wallet;
    this.tokenBalance = client && address && (await this.contract.readTokenBalance({ client, address }));
  }

  /** Newest first and one at a time, so that a log goes to one deposit, and not to an earlier attempt. */
  private async updateDeposits(client: EvmClient | undefined, deposits: Deposit[]): Promise<void> {
    if (client === undefined) return;
    for (const deposit of deposits.toReversed()) {
      const { state } = deposit;
      const progress = await this.contract.readDepositProgress(client, this.session, deposit);
      // The chain or the wallet may have changed the state meanwhile.
      if (deposit.state !== state) continue;
      if (isInterrupted(deposit) && !progress.state && Date.now() > deposit.timeMs + interruptedDepositTimeoutMs)
        this.session.record.transfers = this.session.record.transfers.filter((row) => row !== deposit);
      if ((progress.state ?? state) === state) continue;
      Object.assign(deposit, progress);
      matchCredits(this.session.record);
      this.session.publishChange();
    }
  }

  private async updateWithdrawal(client: EvmClient | undefined, withdrawal: Withdrawal): Promise<void> {
    const report = await this.contract.fetchReport(withdrawal);
    // One bridge can lag the others, and a report's call needs no bridge.
    if (report) this.reports.set(withdrawal, report);
    this.isAnswered.set(withdrawal, report !== undefined);
    if (client === undefined || !(await this.contract.isPaid(client, withdrawal))) return;
    withdrawal.isPaid = true;
    this.session.publishChange();
  }
}
