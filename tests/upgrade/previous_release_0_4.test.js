// The data directories of release 0.4.0, killed under load, start on this release. write_sample.js made them.
import assert from "node:assert/strict";
import { join } from "node:path";
import { describe, test } from "node:test";

import { waitUntil } from "../harness/devnet.js";
import * as observations from "../harness/observations.js";
import * as sample from "./release_sample_testing.js";
import { devnet, expected, observer, validators } from "./release_sample_testing.js";

let gateway;

function defineStoredDataTests() {
  sample.defineStoredDataTests();

  test("history resumes from its state file", async () => {
    const resumed = await observations.readStatement(
      devnet,
      observer,
      5,
      "--state-file",
      join(devnet.directory, "history-state"),
    );
    assert.ok(resumed.length >= expected.statements[5].length);
    assert.deepEqual(resumed, (await observations.readStatement(devnet, observer, 5)).slice(0, resumed.length));
  });

  test("a credited deposit is not queued again", async () => {
    const { status, body } = await observations.callOperator(devnet, validators[0], "/v1/deposits", {
      deposits: [expected.deposit],
    });
    assert.deepEqual([status, body.queued_count], [200, 0]);
  });
}

sample.defineRestartTests("0.4.0");

describe("before the vote", defineStoredDataTests);

test("the gateway remembers its orders", async () => {
  gateway = await sample.startGateway();
});

test("version 3 starts only after a vote", async () => {
  const fetchStaking = () =>
    waitUntil("the staking state is served", () => observations.fetchJson(`${validators[0].http_url}/v1/staking`));
  const { height, epoch } = await waitUntil("every validator supports version 3", async () => {
    const staking = await fetchStaking();
    return staking.operators.every((operator) => operator.supported_protocol_version >= 3) && staking;
  });
  // An approved version would end the epoch within 50 blocks.
  await observations.waitForBlock(validators[0], height + 60);
  assert.equal((await fetchStaking()).protocol_version, 2);

  await Promise.all(
    [0, 1, 2].map((index) => observations.runAsOperator(devnet, index, "vote", "upgrade", "--protocol-version", 3)),
  );
  const staking = await sample.waitForProtocolVersion(3);
  assert.equal(staking.epoch, epoch + 1);
  for (const node of [...validators, observer]) {
    await observations.waitForBlock(node, staking.height + 1);
    assert.deepEqual(await observations.readBlocks(node, expected.blocks.length), expected.blocks);
  }
});

describe("after the vote", defineStoredDataTests);

test("trading goes on under version 3 against an old resting order", () => sample.checkGatewayTrading(gateway));
