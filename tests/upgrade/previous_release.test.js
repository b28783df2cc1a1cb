// The data directories of release 0.3.0, killed under load, start on this release. write_sample.js made them.
import assert from "node:assert/strict";
import { cp, rm, stat, truncate } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { stopProcess } from "../gateway/gateway_devnet.js";
import { runProgram, waitUntil } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";
import * as observations from "../harness/observations.js";
import * as sample from "./release_sample_testing.js";
import { devnet, expected, validators } from "./release_sample_testing.js";

/** @type {Gateway} */
let gateway;

sample.defineRestartTests("0.3.0");
sample.defineMigrationTest();

sample.defineStoredDataTests();

test("a deposit that version 1 credited is reported, and not queued again", async () => {
  const { body } = await observations.callOperator(devnet, validators[0], "/v1/deposits", {
    deposits: [sample.formatStoredDeposit()],
  });
  assert.deepEqual([body.queued_count, body.unverified_ids], [0, [expected.deposit.id]]);
});

test("the gateway remembers its orders, and trading goes on against an old resting order", async () => {
  const dataDirectory = join(devnet.directory, "gateway-10/data");
  const holdsText = (text) =>
    runProgram("grep", ["-rqF", text, dataDirectory]).then(
      () => true,
      ({ code }) => code !== 1,
    );
  const oldName = expected.gatewayOrders[0].clientOrderId;
  assert.ok(await holdsText(oldName));
  await cp(join(dataDirectory, "journal"), join(devnet.scratchDirectory, "journal"), { recursive: true });
  gateway = await sample.startGateway();
  await sample.checkGatewayTrading(gateway);
  await waitUntil("the journal is encrypted", async () => !(await holdsText(oldName)));
  assert.ok(!(await holdsText(gateway.api_secret)));
});

/**
 * Restarts the gateway after `editJournal`, and returns its reply to the sample's filled order.
 * @param {(directory: string) => Promise<void>} editJournal
 */
async function resendFilledOrder(editJournal) {
  await stopProcess(gateway);
  await editJournal(join(devnet.directory, "gateway-10/data/journal"));
  gateway = new Gateway(JSON.parse(await devnet.runCommand("gateway", "--trader", 10)));
  await waitUntil("the gateway has loaded the account", async () =>
    Array.isArray(await gateway.call("GET", "/fapi/v1/openOrders")),
  );
  const order = { symbol: "BTCUSDC", side: "BUY", type: "MARKET", quantity: "0.002", newOrderRespType: "RESULT" };
  return gateway.call("POST", "/fapi/v1/order", { ...order, newClientOrderId: "filled" });
}

test("L3: a new journal does not send an order of release 0.3.0 again", async () => {
  const reply = await resendFilledOrder((directory) => rm(directory, { recursive: true }));
  assert.equal(reply.code, -1007, JSON.stringify(reply));
  assert.match(reply.msg, /acknowledgeOutage/);
  assert.equal((await observations.readAccount(devnet, 10)).positions[0].size, "0.004");
});

test("L3: a truncated journal of release 0.3.0 does not send a lost order again", async () => {
  const reply = await resendFilledOrder(async (directory) => {
    await rm(directory, { recursive: true });
    await cp(join(devnet.scratchDirectory, "journal"), directory, { recursive: true });
    const path = join(directory, "000000000002.records");
    await truncate(path, Math.floor((await stat(path)).size / 4));
  });
  assert.equal(reply.code, -1007, JSON.stringify(reply));
  assert.match(reply.msg, /acknowledgeOutage/);
});
