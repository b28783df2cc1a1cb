import { watchChainStatus } from "../common/chain_status.js";
import { getElement, getInput, onSubmit, setContent } from "../common/dom.js";
import { formatDecimal, formatDuration, getErrorMessage } from "../common/format.js";
import { Gateway, readCredentials, storeCredentials } from "./gateway.js";
import { Workspace } from "./workspace.js";

/** @type {Workspace | undefined} */
let workspace;

async function logIn() {
  const credentials = readCredentials();
  if (credentials) {
    const gateway = new Gateway(credentials);
    try {
      await gateway.sendRequest("GET", "tuvalo/v1/account");
      workspace ??= new Workspace(gateway);
    } catch (error) {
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
  if (status)
    setContent(
      "finality",
      `Block ${formatDecimal(status.finalized_height)}, final ${formatDuration(status.age_ms)} ago`,
    );
});
