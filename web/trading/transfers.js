// The dialog for deposits and withdrawals. The gateway's credentials must not be able to move funds, so the dialog
// writes the withdrawal's command, and the trader runs it with the account key.
import { createFacts, createHash, getElement, getInput, onAction, setContent } from "../common/dom.js";
import { formatDecimal } from "../common/format.js";

/** @import { Account } from "./gateway.js" */
/** @typedef {{accountId: string, chainId: string, accountKeyFile: ?string, genesisFile: ?string}} Identity */

/** @param {string} word */
const quoteForShell = (word) => (/^[\w./-]+$/.test(word) ? word : `'${word.replaceAll("'", `'\\''`)}'`);

/** @param {Identity} identity */
function renderWithdrawal({ chainId, accountKeyFile, genesisFile }) {
  const [amount, destination] = ["withdrawal-amount", "withdrawal-destination"].map((id) => getInput(id).value.trim());
  const words = [
    ...["tuvalo", "withdraw", amount || "AMOUNT", "--destination", destination || "ADDRESS"],
    ...["--key-file", accountKeyFile ?? "ACCOUNT_KEY_FILE"],
    ...(genesisFile ? ["--genesis", genesisFile] : ["--chain-id", chainId, "--validator", "HOST:PORT"]),
  ];
  setContent("withdrawal-command", words.map(quoteForShell).join(" "));
}

/** @param {Identity} identity */
export function initializeTransfers(identity) {
  setContent("account-identity", createFacts([["Id", createHash(identity.accountId)]]));
  setContent("deposit-account", identity.accountId);
  setContent("deposit-command", `tuvalo devnet deposit 1000 --account ${identity.accountId} --dir DIRECTORY`);
  renderWithdrawal(identity);
  const dialog = /** @type {HTMLDialogElement} */ (getElement("transfers"));
  dialog.addEventListener("input", () => renderWithdrawal(identity));
  onAction("transfer", () => dialog.showModal());
  onAction("copy", ({ id }) => navigator.clipboard.writeText(getElement(id).textContent ?? ""));
}

/** Not rounded, because a rounded amount could be refused. @param {Account} account */
export function renderWithdrawable({ assets }) {
  setContent("withdrawable", `Amount, at most ${formatDecimal(assets[0].maxWithdrawAmount)} USD`);
}
