// Operators' jobs on a running chain, through the command line and the operator listener.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";
import { callOperator, fetchJson, readAccount, runAsOperator, runAsTrader } from "./harness/observations.js";

let devnet, validators;

before(async () => {
  const options = ["--traders", 2, "--markets", 2, "--proof-profile", "none", "--observers", 0];
  devnet = await Devnet.start(...options, "--set-chain", "parameters.governance_delay_blocks=10");
  ({ validators } = await devnet.readNodes());
});
after(() => devnet.stop());

test("stake show tells rival proposals apart", async () => {
  const { markets } = await fetchJson(`${validators[0].http_url}/v1/markets`);
  const genesis = await readFile(join(devnet.directory, "genesis.toml"), "utf8");
  const marketKeys = genesis.split(/^\[\[markets.*$/m)[1];
  const votes = [
    ["parameters", "slash_bps = 600"],
    ["parameters", "slash_bps = 700"],
    ["market", `${marketKeys}[[tiers]]\ninitial_margin_bps = 2222\nmaintenance_margin_bps = 1111`],
  ];
  for (const [index, [kind, content]] of votes.entries()) {
    const path = join(devnet.scratchDirectory, "vote.toml");
    await writeFile(path, content);
    await runAsOperator(devnet, index, "vote", kind, "--file", path);
  }
  const output = await runTuvalo("stake", "show", "--url", validators[0].http_url);
  assert.match(output, /\(validators 0\): set the chain's parameters\n {2}slash_bps: 500 -> 600\nopen/);
  assert.match(output, /\(validators 1\): set the chain's parameters\n {2}slash_bps: 500 -> 700\nopen/);
  const oldMarginBps = markets[0].tiers[0].initial_margin_bps;
  assert.ok(output.includes(`set market BTCUSDC\n  tiers[0].initial_margin_bps: ${oldMarginBps} -> 2222\n`), output);
});

test("votes pause, resume, delist and settle a market", async () => {
  const setState = async (state, ...command) => {
    await Promise.all([0, 1, 2].map((index) => runAsOperator(devnet, index, "vote", ...command)));
    return waitUntil(`the market is ${state}`, async () => {
      const { markets } = await fetchJson(`${validators[0].http_url}/v1/markets`);
      return markets[0].state === state && markets[0];
    });
  };
  const placeOrder = (index, side) =>
    runAsTrader(devnet, index, "order", "place", side, "0.01", "BTCUSDC", "--price", 100_000);

  await setState("paused", "pause", "btcusdc");
  await assert.rejects(placeOrder(0, "buy"), /paused/);
  await setState("trading", "resume", "BTCUSDC");
  await placeOrder(0, "buy");
  await placeOrder(1, "sell");
  await setState("delisted", "delist", "BTCUSDC");
  await assert.rejects(placeOrder(0, "buy"), /delisted/);

  const { balance } = await readAccount(devnet, 0);
  await assert.rejects(runAsOperator(devnet, 0, "vote", "settle", "NONE"), /lists no market NONE/);
  await setState("settled", "settle", "BTCUSDC", "--price", 101_000);
  const settled = await waitUntil("the position is closed", async () => {
    if ((await readAccount(devnet, 0)).positions.length === 0) return readAccount(devnet, 0);
  });
  // A full hour may pass, with a little funding.
  assert.equal(Math.round(settled.balance - balance), 10);
});

test("a wrong deposit is corrected, a reused id is refused, and the insurance fund shows", async () => {
  const readFund = async () =>
    (await callOperator(devnet, validators[0], "/v1/solvency")).body.insurance_fund_micro_usd;
  const postDeposit = (index, amount, fields) => {
    const deposits = [{ id: 5_000, target: "insurance_fund", amount }];
    return callOperator(devnet, validators[index], "/v1/deposits", { deposits, ...fields });
  };
  const oldFund = await readFund();
  for (const index of [0, 1]) {
    await postDeposit(index, 900);
    assert.match((await postDeposit(index, 9)).body.error, /already queued with other contents/);
    assert.equal((await postDeposit(index, 9, { retracted_ids: [5_000] })).status, 200);
  }
  await postDeposit(2, 9);
  await waitUntil("the deposit is credited", async () => (await readFund()) === oldFund + 9);

  assert.equal((await postDeposit(0, 9)).status, 200);
  const reused = await postDeposit(0, 10);
  assert.equal(reused.status, 400);
  assert.equal(reused.body.error, "deposit 5000 is already credited with other contents");
});

test("a deposit that a validator accepted is credited after its restart", async () => {
  const readFund = async () =>
    (await callOperator(devnet, validators[0], "/v1/solvency")).body.insurance_fund_micro_usd;
  const oldFund = await readFund();
  await devnet.runCommand("down");
  // One validator runs at a time, so no attestation reaches a block.
  for (const validator of validators.slice(0, 3)) {
    await devnet.runCommand("start", "--validator", validator.index);
    const deposits = [{ id: 5_001, target: "insurance_fund", amount: 7 }];
    await waitUntil("the deposit is accepted", async () => {
      const reply = await callOperator(devnet, validator, "/v1/deposits", { deposits });
      return reply.status === 200;
    });
    await devnet.runCommand("down");
  }
  await devnet.runCommand("start");
  await waitUntil("the deposit is credited", async () => (await readFund()) >= oldFund + 7);
  await Promise.all(
    validators.map(({ http_url: url }) => waitUntil("it is healthy", () => fetchJson(`${url}/v1/health`))),
  );
});

test("a withdrawal to the zero address or with a wrong checksum is refused", async () => {
  const causes = { ["00".repeat(20)]: /zero address/, "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAeD": /EIP-55/ };
  const output = ["--output", join(devnet.scratchDirectory, "proof")];
  for (const [destination, cause] of Object.entries(causes)) {
    await assert.rejects(runAsTrader(devnet, 0, "withdraw", 5, "--destination", destination), cause);
    await assert.rejects(
      runAsOperator(devnet, 0, "stake", "withdraw", "--amount", 5, "--destination", destination, ...output),
      cause,
    );
  }
});

test("status is degraded by a voting validator with a wrong clock or incomplete history", async (context) => {
  const chain = await fetchJson(`${validators[0].http_url}/v1/chain`);
  const healthy = await waitUntil("the validator is healthy", () => fetchJson(`${validators[0].http_url}/v1/health`));
  let status = healthy;
  const replies = { "/v1/chain": chain, "/v1/staking": await fetchJson(`${validators[0].http_url}/v1/staking`) };
  const server = createServer((request, response) => response.end(JSON.stringify(replies[request.url] ?? status)));
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const address = `127.0.0.1:${server.address().port}`;
  chain.validators = [{ ...chain.validators[0], http_address: address }];

  const cases = [
    [{}, 0, new RegExp(`${healthy.release} +${healthy.supported_protocol_version} +from 1\\n`)],
    [{ is_clock_synchronized: false, clock_offset_ms: -3_000 }, 3, /clock offset -3000 ms/],
    [{ is_backfilling: true }, 3, /fetching history/],
    [{ missing_history_blocks: 40, history_start_height: 41 }, 3, /from 41 +lacks 40 blocks of history/],
  ];
  for (const [fields, expectedExitCode, expectedText] of cases) {
    for (const name of Object.keys(fields)) assert.ok(name in healthy, name);
    status = { ...healthy, ...fields };
    const { exitCode, output } = await runTuvaloToExit([
      "status",
      "--url",
      `http://${address}`,
      "--timeout-ms",
      60_000,
    ]);
    assert.equal(exitCode, expectedExitCode);
    assert.match(output, expectedText);
  }

  // A jailed validator degrades the status until it has been absent for four epochs more than it takes to jail it.
  status = healthy;
  const staking = Object.assign(replies["/v1/staking"], { height: 1_000_000 });
  const jailed = staking.operators.find((entry) => entry.index === 3);
  const maxAbsentBlocks = staking.parameters.jail_after_blocks + 4 * staking.parameters.epoch_blocks;
  for (const [absentBlocks, expectedExitCode] of [
    [maxAbsentBlocks, 3],
    [maxAbsentBlocks + 1, 0],
  ]) {
    Object.assign(jailed, { status: "jailed", last_seen_height: staking.height - absentBlocks });
    const { exitCode, output } = await runTuvaloToExit([
      "status",
      "--url",
      `http://${address}`,
      "--timeout-ms",
      60_000,
    ]);
    assert.equal(exitCode, expectedExitCode);
    assert.match(output, /validator-003 .* jailed/);
  }
});

test("S16: another host's refused records do not use up the limit of a block", async () => {
  const postEmptyRecord = async (localAddress) => {
    const url = `${validators[0].http_url}/v1/records`;
    const [response] = await once(request(url, { method: "POST", localAddress }).end(), "response");
    return response.resume().statusCode;
  };
  for (let count = 0; count < 4; ++count) {
    await waitUntil("the other host has reached its limit", async () =>
      (await Promise.all(Array.from({ length: 40 }, () => postEmptyRecord("127.0.0.2")))).includes(429),
    );
    assert.equal(await postEmptyRecord("127.0.0.3"), 400);
  }
});
