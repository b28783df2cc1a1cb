import { formatAccountId } from "@tuvalo/sdk";

import { showChainState } from "../common/chain_status.js";
import { getElement, onAction, setContent } from "../common/dom.js";
import { getErrorMessage } from "../common/format.js";
import { openSecret, SecretStore } from "./account_keys.js";
import { AccountSession } from "./account_session.js";
import { fetchConfig } from "./config.js";
import { LinkedWallet } from "./linked_wallet.js";
import { initializeAccountSettings, waitForSecret } from "./login.js";
import { RecordStore } from "./record_store.js";
import { Workspace } from "./workspace.js";

async function runPage(): Promise<void> {
  // A static host may send no frame-ancestors header, and a policy in the document cannot state it.
  if (self !== top) throw new Error("The page does not run inside another site's frame.");
  if (!isSecureContext) throw new Error("The page holds keys, so it runs only over HTTPS or on localhost.");
  const config = await fetchConfig();
  const secrets = new SecretStore(config.chainId);
  const secret = (await secrets.readSessionSecret()) ?? (await waitForSecret(config, secrets));
  secrets.watchSession(() => location.reload());
  const keys = openSecret(secret, secrets.getSubAccountIndex());
  const account = formatAccountId(keys.accountId);
  setContent("account-id", account);
  initializeAccountSettings(secrets, secret);

  showChainState("warning", "Waiting", "Another tab has this account open. Close it if this message stays.");
  const session = new AccountSession(config, keys, await RecordStore.open(`${config.chainId}/${account}`));
  const wallet = new LinkedWallet(config.bridge, secrets.getWalletLinkStore(secret));
  new Workspace(session, wallet, (index) => formatAccountId(openSecret(secret, index).accountId)).start();
  await session.run();
  showChainState("warning", "In another tab", "");
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  for (const id of ["workspace", "account-menu", "action-notices", "link-notice", "finality"])
    getElement(id).hidden = true;
  getElement("other-tab").hidden = false;
}

onAction("reload", () => location.reload());
runPage().catch((error: unknown) => showChainState("bad", "Cannot start", getErrorMessage(error)));
