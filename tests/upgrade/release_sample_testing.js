// The tests that every sample of write_sample.js must pass.
import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { formatAccountId } from "@tuvalo/sdk";

import { Gateway } from "../harness/gateway.js";
import { Devnet, runProgram, runTuvalo, waitUntil } from "../harness/devnet.js";
import * as observations from "../harness/observations.js";

export const devnet = new Devnet();
export let expected, validators, observer;

async function readMetric(validator, name) {
  const response = await fetch(`${validator.http_url}/metrics`);
  return Number((await response.text()).match(new RegExp(`^tuvalo_${name} (.*)`, "m"))?.[1]);
}

/** A later release may add fields, so `actual` is compared only in those that `reference` has. */
function selectFields(actual, reference) {
  if (Array.isArray(actual)) return actual.map((element, index) => selectFields(element, reference?.[index]));
  if (!(actual instanceof Object && reference instanceof Object)) return actual;
  return Object.fromEntries(Object.keys(reference).map((key) => [key, selectFields(actual[key], reference[key])]));
}

function assertUnchanged(actual, reference) {
  assert.deepEqual(selectFields(actual, reference), reference);
}

/** Defines the tests that start the nodes. They must come first. @param {string} release */
export function defineRestartTests(release) {
  before(async () => {
    devnet.scratchDirectory = await mkdtemp(join(tmpdir(), "tuvalo-test-"));
    devnet.directory = join(devnet.scratchDirectory, "devnet");
    await runProgram("tar", [
      "-xf",
      observations.getSamplePath(release),
      "--no-same-owner",
      "-C",
      devnet.scratchDirectory,
    ]);
    expected = JSON.parse(await readFile(join(devnet.scratchDirectory, "expected.json"), "utf8"));
  });
  after(() => devnet.stop());

  test("a validator without snapshots or peers replays every block to its certified root", async () => {
    await rm(join(devnet.directory, "validator-0/data/snapshots"), { recursive: true });
    await devnet.runCommand("start", "--rejoin", "--validator", 0);
    const [validator] = (await devnet.readNodes()).validators;
    // In a sample without `storedHeight`, only the last block is locked but not final on this disk.
    const finalHeight = expected.storedHeight ?? expected.blocks.length - 1;
    await waitUntil("the replay has ended", async () => {
      const log = await readFile(validator.log_file, "utf8");
      assert.doesNotMatch(log, /\b(error|critical)\b/);
      assert.ok(!(await readMetric(validator, "result_mismatches_total")), log);
      const height = await readMetric(validator, "executed_height");
      return expected.storedHeight === undefined ? height === finalHeight : height >= finalHeight;
    });
    assert.equal(await readMetric(validator, "result_mismatches_total"), 0);
  });

  test("every node keeps the chain id and each block and result root, the locked block's included", async () => {
    await devnet.runCommand("start", "--rejoin");
    const nodes = await devnet.readNodes();
    [validators, observer] = [nodes.validators, nodes.observers[0]];
    for (const node of [...validators, observer]) {
      assert.deepEqual(await observations.readBlocks(node, expected.blocks.length), expected.blocks);
      assert.equal((await observations.fetchJson(`${node.http_url}/v1/chain`)).chain_id, expected.chainId);
    }
  });
}

/** Defines the test that follows `defineRestartTests` for a sample of protocol version 1, 2 or 3. */
export function defineMigrationTest() {
  test("the epoch of 72,000 blocks ends without a vote, and every node continues on version 4", async () => {
    const staking = await waitUntil("version 4 has started", async () => {
      const reply = await observations.fetchJson(`${validators[0].http_url}/v1/staking`);
      return reply?.protocol_version === 4 && reply;
    });
    assert.equal(staking.parameters.epoch_blocks, 72_000);
    assert.equal(staking.epoch, (await observations.waitForBlock(observer, expected.blocks.length)).epoch + 1);
    const blocks = await Promise.all(
      [...validators, observer].map((node) => observations.waitForBlock(node, staking.height)),
    );
    assert.equal(new Set(blocks.map((block) => block.result_root)).size, 1);
  });
}

export function defineStoredDataTests() {
  test("statements, balances, positions and resting orders are unchanged", async () => {
    for (const [index, oldEntries] of expected.statements.entries()) {
      const { balance, ...account } = await observations.readAccount(devnet, index);
      await observations.waitForBlock(observer, (await observations.runAsTrader(devnet, index, "balance")).height);
      const entries = await observations.readStatement(devnet, observer, index);
      assertUnchanged(
        entries.filter((entry) => entry.height <= expected.blocks.length),
        oldEntries,
      );
      if (!(index in expected.accounts)) continue;

      const { balance: oldBalance, ...oldAccount } = expected.accounts[index];
      assertUnchanged(account, oldAccount);
      // The test may run across a full hour, when funding is settled.
      const newEntries = entries.slice(oldEntries.length);
      assert.ok(newEntries.every((entry) => entry.kind === "funding"));
      assert.ok(
        [oldBalance, ...newEntries.map((entry) => (entry.balance / 1e6).toFixed(6))].includes(balance),
        balance,
      );
    }
  });

  test("an old withdrawal proof verifies, and a new one authorizes the same", async () => {
    const verifyProof = async (content) => {
      const path = join(devnet.scratchDirectory, "verified-proof");
      await writeFile(path, content, "base64");
      return runTuvalo("withdrawal", "verify", path, "--genesis", join(devnet.directory, "genesis.toml"));
    };
    const report = await verifyProof(expected.withdrawalProof);
    assert.match(report, new RegExp(expected.withdrawal.id));
    assert.equal(await observations.proveWithdrawal(devnet, observer, expected.withdrawal), expected.withdrawalProof);
    assert.equal(
      await verifyProof(await observations.proveWithdrawal(devnet, validators[1], expected.withdrawal)),
      report,
    );
  });
}

/** Defines the tests of what release 0.3.0 did not store. */
export function defineStateFileTests() {
  test("history resumes from its state file", async () => {
    const stateOptions = ["--state-file", join(devnet.directory, "history-state")];
    const resumed = await observations.readStatement(devnet, observer, 5, ...stateOptions);
    assert.ok(resumed.length >= expected.statements[5].length);
    assert.deepEqual(resumed, (await observations.readStatement(devnet, observer, 5)).slice(0, resumed.length));
  });

  test("a credited deposit is not queued again", async () => {
    const { status, body } = await observations.callOperator(devnet, validators[0], "/v1/deposits", {
      deposits: [formatStoredDeposit()],
    });
    assert.deepEqual([status, body.queued_count], [200, 0]);
  });
}

/** Starts the sample's gateway, and checks that it remembers its orders. */
export async function startGateway() {
  return checkGatewayOrders(new Gateway(JSON.parse(await devnet.runCommand("gateway", "--trader", 10))));
}

/** Checks that `gateway` has the sample's orders, and returns it. @param {Gateway} gateway */
export async function checkGatewayOrders(gateway) {
  const getOrder = (name) => gateway.call("GET", "/fapi/v1/order", { symbol: "BTCUSDC", origClientOrderId: name });
  for (const order of expected.gatewayOrders) assertUnchanged(await getOrder(order.clientOrderId), order);
  return gateway;
}

/** Repeats the sample's filled order, and fills a new one against an old resting order. @param {Gateway} gateway */
export async function checkGatewayTrading(gateway) {
  const order = { symbol: "BTCUSDC", side: "BUY", type: "MARKET", quantity: "0.002", newOrderRespType: "RESULT" };
  const placeOrder = (newClientOrderId) =>
    waitUntil("the gateway reports no stall", async () => {
      const reply = await gateway.call("POST", "/fapi/v1/order", { ...order, newClientOrderId });
      return !/The chain is stalled.*Nothing was sent/.test(reply.msg ?? "") && reply;
    });
  await placeOrder("filled");
  const filled = await placeOrder("new");
  assert.equal(filled.status, "FILLED", JSON.stringify(filled));
  const { positions } = await observations.readAccount(devnet, 10);
  assert.equal(positions[0].size, "0.004", "the repeated client order id must not execute");

  const { height } = await observations.runAsTrader(devnet, 10, "balance");
  const blocks = await Promise.all(validators.map((validator) => observations.waitForBlock(validator, height)));
  assert.equal(new Set(blocks.map((block) => block.result_root)).size, 1);
  for (const validator of validators) assert.equal(await readMetric(validator, "result_mismatches_total"), 0);
}

/** A sample of release 0.5.0 or earlier holds its deposit's account id in hexadecimal. */
export function formatStoredDeposit() {
  if (expected.deposit.account.startsWith("tuvalo1")) return expected.deposit;
  return { ...expected.deposit, account: formatAccountId(Buffer.from(expected.deposit.account, "hex")) };
}
