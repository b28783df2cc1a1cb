// The data directories of release 0.3.0, killed under load, start on this release. write_sample.js made them.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { runProgram, waitUntil } from "../harness/devnet.js";
import * as observations from "../harness/observations.js";
import * as sample from "./release_sample_testing.js";
import { devnet, expected, observer, validators } from "./release_sample_testing.js";

sample.defineRestartTests("0.3.0");

test("the epoch of 72,000 blocks ends, and the next has version 2", async () => {
  const staking = await sample.waitForProtocolVersion(2);
  assert.equal(staking.parameters.epoch_blocks, 72_000);
  assert.equal(staking.epoch, (await observations.waitForBlock(observer, expected.blocks.length)).epoch + 1);
  await observations.waitForBlock(observer, staking.height);
});

sample.defineStoredDataTests();

test("a deposit that version 1 credited is reported, and not queued again", async () => {
  const { body } = await observations.callOperator(devnet, validators[0], "/v1/deposits", {
    deposits: [expected.deposit],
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
  const gateway = await sample.startGateway();
  await sample.checkGatewayTrading(gateway);
  await waitUntil("the journal is encrypted", async () => !(await holdsText(oldName)));
  assert.ok(!(await holdsText(gateway.api_secret)));
});
