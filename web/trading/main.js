import { watchChainStatus } from "../common/chain_status.js";
import { getElement, getInput, onSubmit, setContent } from "../common/dom.js";
import { formatDecimal, formatDuration, getErrorMessage } from "../common/format.js";
import { ReplyError } from "../common/polling.js";
import { errorCodes, Gateway, readCredentials, storeCredentials } from "./gateway.js";
import { Workspace } from "./workspace.js";

/** @type {Workspace | undefined} */
let workspace;
// The last login failed because the gateway was unavailable, not because it refused the credentials.
let needsLoginRetry = false;
// The API key of `workspace`. A gateway can serve many accounts, and the key selects whose status it reports.
let apiKey = "";

async function logIn() {
  needsLoginRetry = false;
  const credentials = readCredentials();
  // The tab must not go on showing and trading one account under the address of another.
  if (workspace && credentials && credentials.apiKey !== apiKey) return location.reload();
  if (credentials) {
    const gateway = new Gateway(credentials);
    try {
      const identity = await gateway.sendRequest("GET", "tuvalo/v1/account");
      if (!workspace) [workspace, apiKey] = [new Workspace(gateway, identity), credentials.apiKey];
    } catch (error) {
      needsLoginRetry = !(error instanceof ReplyError) || error.code === errorCodes.unavailable;
      setContent("login-message", getErrorMessage(error));
    }
  }
  getElement("login").hidden = Boolean(workspace);
  getElement("workspace").hidden = !workspace;
}

onSubmit("login", () => {
  storeCredentials({ apiKey: getInput("api-key").value.trim(), apiSecret: getInput("api-secret").value.trim() });
  return logIn();
});
addEventListener("hashchange", logIn);
logIn();

/** @param {import("../common/chain_status.js").ChainStatus} [status] */
function showStatus(status) {
  workspace?.setChainStatus(status);
  if (!status) return setContent("finality");
  if (needsLoginRetry) logIn();
  setContent("finality", `Block ${formatDecimal(status.finalized_height)}, final ${formatDuration(status.age_ms)} ago`);
}

watchChainStatus("tuvalo/v1/status", "gateway", showStatus, () => ({ "X-MBX-APIKEY": apiKey }));
