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

async function logIn() {
  needsLoginRetry = false;
  const credentials = readCredentials();
  if (credentials) {
    const gateway = new Gateway(credentials);
    try {
      const identity = await gateway.sendRequest("GET", "tuvalo/v1/account");
      workspace ??= new Workspace(gateway, identity);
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

watchChainStatus("tuvalo/v1/status", "gateway", (status) => {
  workspace?.setChainStatus(status);
  if (!status) return setContent("finality");
  if (needsLoginRetry) logIn();
  setContent("finality", `Block ${formatDecimal(status.finalized_height)}, final ${formatDuration(status.age_ms)} ago`);
});
