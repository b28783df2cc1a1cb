// Stops, the dead-man switch and the account's figures, through the gateway, the terminal and the TypeScript SDK.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { connectTrader, expiryBlocks, readKeys, submitUntilSaved } from "../../sdk/typescript/test/support.js";
import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, placeOrder } from "./order_testing.js";

const { symbol } = BID;
const STOP_LOSS = { side: "SELL", type: "STOP", stopPrice: "95000", price: "94000", reduceOnly: "true" };
let devnet, gateway, counterparty;

before(async () => {
  devnet = await GatewayDevnet.start();
  process.env.XDG_STATE_HOME = devnet.devnet.scratchDirectory;
  await devnet.setPrice(0, 1_000_000);
  [gateway, counterparty] = [await devnet.startGateway(0), await devnet.startGateway(1)];
  await placeOrder(counterparty, "ask", { side: "SELL", price: "100000" });
  await placeOrder(gateway, "entry", { price: "100000" });
});
after(() => devnet?.stop());

const waitForStatus = (name, status) =>
  waitUntil(`${name} is ${status}`, async () => (await getOrder(gateway, name)).status === status);

/** `setSwitch(timeoutMs, includesProtective)` sets the switch of market 0. */
async function checkScopes(client, setSwitch) {
  await placeOrder(gateway, `${client}-stop`, STOP_LOSS);
  await placeOrder(gateway, `${client}-quote`);
  await setSwitch(100, false);
  await waitForStatus(`${client}-quote`, "CANCELED");
  assert.equal((await getOrder(gateway, `${client}-stop`)).status, "NEW");
  await setSwitch(100, true);
  await waitForStatus(`${client}-stop`, "CANCELED");
  await setSwitch(0, false);
}

test("C57: the gateway's countdown keeps a stop-loss unless its scope is ALL", () =>
  checkScopes("gateway", (countdownTime, includesProtective) => {
    const scope = includesProtective ? { scope: "ALL" } : {};
    return callUntilAnswered(gateway, "POST", "countdownCancelAll", { symbol, countdownTime, ...scope });
  }));

test("C57: the terminal's switch keeps a stop-loss unless it includes protective orders", () =>
  checkScopes("terminal", (timeoutMs, includesProtective) => {
    const commandLine = `order cancel-after ${timeoutMs} --market ${symbol}${includesProtective ? " --include-protective" : ""}`;
    return waitUntil("the switch is set", () =>
      devnet.runTerminal(0, commandLine).catch((error) => assert.match(error.message, /was dropped|nothing was sent/)),
    );
  }));

test("C57: the SDK's switch keeps a stop-loss unless its scope is all", async (context) => {
  const trader = await connectTrader(context, devnet.devnet, await readKeys(devnet.devnet, 0));
  const operation = { kind: "setDeadManSwitch", market: 0 };
  assert.throws(() => trader.submitOperation({ ...operation, timeoutMs: 100, scope: "resting" }), /scope/);
  await checkScopes("sdk", (timeoutMs, includesProtective) => {
    const scope = includesProtective ? { scope: "all" } : {};
    return submitUntilSaved(() => trader.submitOperation({ ...operation, timeoutMs, ...scope }, expiryBlocks));
  });
});

test("X53: the gateway, the terminal and the SDK show the engine's figures", async (context) => {
  await placeOrder(counterparty, "large-ask", { side: "SELL", price: "100000", quantity: "0.500" });
  await placeOrder(gateway, "large-entry", { price: "100000", quantity: "0.500" });
  const trader = await connectTrader(context, devnet.devnet, await readKeys(devnet.devnet, 0));
  const { available, withdrawable, positions } = await trader.readAccount();
  const expected = [Number(available) / 1e6, Number(withdrawable) / 1e6, Number(positions[0].liquidationPrice) / 10];
  assert.ok(available > withdrawable);

  const balance = await devnet.runTerminal(0, "balance");
  const [row] = (await devnet.runTerminal(0, "positions")).positions;
  assert.deepEqual([balance.available, balance.withdrawable, row.liquidation_price].map(Number), expected);
  const account = await gateway.call("GET", "/fapi/v2/account");
  const [risk] = await gateway.call("GET", "/fapi/v2/positionRisk", { symbol });
  assert.deepEqual([account.availableBalance, account.maxWithdrawAmount, risk.liquidationPrice].map(Number), expected);
});

test("X51: a stop that fires into an empty book stays open, and fills when bids return", async () => {
  const terms = { symbol, side: "SELL", type: "STOP_MARKET", closePosition: "true", stopPrice: "99000" };
  await waitUntil("the stop is accepted", async () => {
    const parameters = { ...terms, newClientOrderId: "close", newOrderRespType: "RESULT" };
    return (await callUntilAnswered(gateway, "POST", "order", parameters)).stage !== "dropped";
  });
  await devnet.setPrice(0, 990_000);
  await waitUntil("the stop has fired", async () => (await callUntilAnswered(gateway, "GET", "openOrders")).length > 0);
  await placeOrder(counterparty, "small-bid");
  await waitForStatus("close", "PARTIALLY_FILLED");
  await placeOrder(counterparty, "large-bid", { quantity: "0.600" });
  await waitForStatus("close", "FILLED");
  const [risk] = await gateway.call("GET", "/fapi/v2/positionRisk", { symbol });
  assert.equal(Number(risk?.positionAmt ?? 0), 0);
});
