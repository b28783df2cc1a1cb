// The ways to open an account, its backup, and its settings.
import { formatAccountId, generatePhrase } from "@tuvalo/sdk";

import { createElement, getElement, getInput, onAction, onSubmit, setContent } from "../common/dom.js";
import { derivePhrase, isKeyFile, maxSubAccountIndex, openSecret } from "./account_keys.js";
import type { SecretStore } from "./account_keys.js";
import type { Config } from "./config.js";
import { getDialog, getValue, readInteger, runTask } from "./controls.js";
import { connectWallet, listProviders } from "./wallet.js";

const checkedWordCount = 3;

/** A trade-only key has a name of its own, so that it never replaces the account's saved phrase or counts as its backup. */
function getSecretName(secret: string): string {
  const keys = openSecret(secret);
  return formatAccountId(keys.accountId) + ("viewerKey" in keys ? "" : " (trade only)");
}

let backup: { words: string[]; indexes: number[]; onConfirmed: () => void } | undefined;

/** Calls `onConfirmed` once the trader has typed some of the words while they are hidden. */
function showBackup(phrase: string, onConfirmed: () => void): void {
  const words = phrase.trim().toLowerCase().split(/\s+/);
  const partSize = Math.floor(words.length / checkedWordCount);
  const indexes = Array.from(
    { length: checkedWordCount },
    (_, part) => part * partSize + Math.floor(Math.random() * partSize),
  );
  backup = { words, indexes, onConfirmed };
  setContent("phrase", ...words.map((word) => createElement("li", {}, word)));
  setContent(
    "backup-question",
    `Type the words ${indexes.map((index) => index + 1).join(", ")}, with spaces between them`,
  );
  setContent("backup-message");
  showBackupStep(false);
  getDialog("backup").showModal();
}

function showBackupStep(isQuestion: boolean): void {
  getElement("phrase").hidden = getElement("hide-phrase").hidden = isQuestion;
  getElement("backup-form").hidden = !isQuestion;
  getInput("backup-answer").value = "";
}

onAction("hide-phrase", () => showBackupStep(true));
getDialog("backup").addEventListener("close", () => setContent("phrase"));
onSubmit("backup-form", () =>
  runTask("backup-message", () => {
    const answer = getValue("backup-answer")
      .toLowerCase()
      .split(/[\s,]+/)
      .join(" ");
    showBackupStep(false);
    if (answer !== backup?.indexes.map((index) => backup?.words[index]).join(" "))
      throw new Error("Those are not the words. Check what you wrote down.");
    getDialog("backup").close();
    backup.onConfirmed();
  }),
);

function renderWallets(): void {
  const createButton = (name: string) =>
    createElement("button", { class: "primary", "data-action": "connect", "data-name": name }, `Connect ${name}`);
  const buttons = [...listProviders().keys()].map(createButton);
  const absence = createElement("p", { class: "warning" }, "No Ethereum wallet was found. A deposit needs one.");
  setContent("wallets", ...(buttons.length > 0 ? buttons : [absence]));
}

/** Shows the login until the trader has opened an account, and starts its session. */
export async function waitForSecret(config: Config, secrets: SecretStore): Promise<string> {
  renderWallets();
  addEventListener("eip6963:announceProvider", renderWallets);
  const savedAccounts = secrets.listEncryptedAccounts();
  getElement("unlock-form").hidden = savedAccounts.length === 0;
  setContent("saved-account", ...savedAccounts.map((account) => createElement("option", {}, account)));
  getElement("login").hidden = false;
  const secret = await new Promise<string>((resolve) => {
    const openWithBackup = (backedUp: string) => {
      secrets.recordBackup(getSecretName(backedUp));
      resolve(backedUp);
    };
    onAction("connect", ({ name }) =>
      runTask("login-message", async (report) => {
        report(`Sign the message in your wallet. It must name ${location.host}.`);
        const onSecondRequest = () => report("Sign once more, to check that your wallet can open the account again.");
        const wallet = await connectWallet(config.bridge, name);
        const phrase = await derivePhrase(config, wallet, onSecondRequest);
        secrets.getWalletLinkStore(phrase).setLink({ name, address: wallet.address });
        resolve(phrase);
      }),
    );
    onAction("create-account", () => {
      const phrase = generatePhrase();
      showBackup(phrase, () => openWithBackup(phrase));
    });
    onSubmit("restore-form", () => runTask("login-message", () => openWithBackup(getValue("secret"))));
    onSubmit("unlock-form", () =>
      runTask("login-message", async () =>
        resolve(await secrets.readEncrypted(getValue("saved-account"), getInput("unlock-password").value)),
      ),
    );
  });
  await secrets.startSession(secret);
  getInput("secret").value = getInput("unlock-password").value = "";
  getElement("login").hidden = true;
  return secret;
}

export function initializeAccountSettings(secrets: SecretStore, secret: string): void {
  const account = getSecretName(secret);
  const subAccountIndex = secrets.getSubAccountIndex();
  const render = () => {
    getElement("backup-notice").hidden = secrets.hasBackup(account);
    getElement("remove-saved").hidden = !secrets.listEncryptedAccounts().includes(account);
  };
  render();
  setContent("account-button", subAccountIndex === 0 ? "Account" : `Sub-account ${subAccountIndex}`);
  getInput("sub-account").value = String(subAccountIndex);
  onSubmit("sub-account-form", () =>
    runTask("account-message", () => {
      const index = readInteger("sub-account", "sub-account", 0, maxSubAccountIndex);
      openSecret(secret, index);
      secrets.setSubAccountIndex(index);
      location.reload();
    }),
  );
  getElement("show-phrase").hidden = isKeyFile(secret);
  onAction("open-account", () => getDialog("account-settings").showModal());
  onAction("back-up", () =>
    showBackup(secret, () => {
      secrets.recordBackup(account);
      render();
    }),
  );
  onSubmit("password-form", () =>
    runTask("account-message", async (report) => {
      await secrets.storeEncrypted(account, secret, getInput("new-password").value);
      getInput("new-password").value = "";
      report("Saved. This is no backup: clearing the browser's data removes it.");
      render();
    }),
  );
  onAction("remove-saved", () => {
    secrets.removeEncrypted(account);
    render();
  });
  onAction("sign-out", () => {
    secrets.endSession(secret);
    location.reload();
  });
}
