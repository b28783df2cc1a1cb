// TLS key rotations and jailing, as operators, traders and verifiers see them.
import assert from "node:assert/strict";
import { readFile, rename } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { Devnet, runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";
import { callOperator, fetchJson } from "./harness/observations.js";

async function startDevnet(context, ...options) {
  const devnet = await Devnet.start("--traders", 2, "--markets", 2, "--proof-profile", "none", ...options);
  context.after(() => devnet.stop());
  return { devnet, ...(await devnet.readNodes()) };
}

const getPath = (devnet, index, name) => join(devnet.directory, `validator-${index}`, name);

async function fetchOperator(server, index) {
  return (await fetchJson(`${server.http_url}/v1/staking`))?.operators.find((entry) => entry.index === index);
}

/** Resolves to the new public key. */
async function requestTlsKey(devnet, index, server) {
  const key = (await runTuvalo("keygen", "--dir", getPath(devnet, index, "next-keys"), "--only", "tls")).split('"')[1];
  await runTuvalo(
    "stake",
    "update",
    "--tls-key",
    key,
    "--keys",
    getPath(devnet, index, "keys"),
    "--url",
    server.http_url,
  );
  return key;
}

async function installTlsKey(devnet, { index, http_url }) {
  await devnet.runCommand("down", "--validator", index);
  await rename(getPath(devnet, index, "next-keys/tls.key"), getPath(devnet, index, "keys/tls.key"));
  await devnet.runCommand("start");
  await waitUntil(`validator ${index} is healthy`, () => fetchJson(`${http_url}/v1/health`));
}

test("validators that switch TLS keys before they are in force keep the chain live", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  for (const index of [1, 2, 3]) {
    const oldKey = (await fetchOperator(validators[0], index)).tls_key;
    const newKey = await requestTlsKey(devnet, index, validators[0]);
    const entry = await fetchOperator(validators[0], index);
    assert.deepEqual([entry.tls_key, entry.requested?.tls_key], [oldKey, newKey]);
  }
  assert.match(await runTuvalo("stake", "show", "--url", validators[0].http_url), /validator-003 are not in force/);
  for (const validator of validators.slice(1)) await installTlsKey(devnet, validator);
  const fetchHeight = async () => (await fetchJson(`${validators[0].http_url}/v1/status`)).finalized_height;
  const height = await fetchHeight();
  await waitUntil("the chain advances", async () => (await fetchHeight()) > height + 10);
});

test("a trader connects with the genesis after every TLS key is rotated", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50);
  for (const validator of validators) {
    const server = validators[(validator.index + 1) % validators.length];
    const key = await requestTlsKey(devnet, validator.index, server);
    await waitUntil("the key is in force", async () => (await fetchOperator(server, validator.index))?.tls_key === key);
    await installTlsKey(devnet, validator);
  }
  const keyPath = join(devnet.scratchDirectory, "trader.key");
  await devnet.runCommand("trader-key", "--trader", 0, "--output", keyPath);
  const command = ["balance", "--key-file", keyPath, "--genesis", join(devnet.directory, "genesis.toml")];
  const { exitCode, errors } = await runTuvaloToExit(command, { XDG_STATE_HOME: devnet.scratchDirectory });
  assert.equal(exitCode, 0, errors);
});

test("a validator names the key that its verifier does not accept", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--verifiers", 1, "--epoch-blocks", 50);
  const key = await requestTlsKey(devnet, 1, validators[0]);
  await installTlsKey(devnet, validators[1]);
  const pattern = new RegExp(`cannot use verifier .*${key}`);
  await waitUntil("the log names the key", async () => pattern.test(await readFile(validators[1].log_file, "utf8")));
});

test("a jailed validator degrades the status, and its node serves no old state", async (context) => {
  // A jailed validator degrades the status for four epochs, which is 30 s or more here.
  const options = ["--validators", 5, "--epoch-blocks", 150, "--set-chain", "parameters.jail_after_blocks=200"];
  const { devnet, validators, observers } = await startDevnet(context, ...options);
  await devnet.runCommand("down", "--validator", 4);
  await waitUntil(
    "validator 4 has no stake",
    async () => (await fetchOperator(validators[0], 4))?.voting_stake_micro_usd === 0,
  );

  await context.test("status", async () => {
    for (const server of [validators[0], observers[0]]) {
      const { exitCode, output } = await runTuvaloToExit(["status", "--url", server.http_url, "--timeout-ms", 60_000]);
      assert.notEqual(exitCode, 0);
      assert.match(output, /validator-004 .* jailed/);
    }
  });

  await context.test("staking commands", async () => {
    await devnet.runCommand("start");
    const url = validators[4].http_url;
    await waitUntil("the node knows that it is no member", async () => {
      return /not in the validator set/.test((await runTuvaloToExit(["stake", "show", "--url", url])).errors);
    });
    const unjail = runTuvalo("stake", "unjail", "--url", url, "--keys", getPath(devnet, 4, "keys"));
    await assert.rejects(unjail, /not in the validator set .*jailed/);
  });
});

test("known issue K32: the operator token travels in plain HTTP on a public address", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  const { port } = new URL(validators[3].operator_url);
  await devnet.runCommand("down", "--validator", 3);
  await devnet.runCommand("start", "--validator", 3, "--set", `listen.operator="0.0.0.0:${port}"`);
  await waitUntil("the validator is healthy", () => fetchJson(`${validators[3].http_url}/v1/health`));
  const { status } = await callOperator(devnet, validators[3], "/v1/oracle", {
    prices: [{ market: 0, price_ticks: 1 }],
  });
  assert.throws(() => assert.notEqual(status, 200, "K32: the token is accepted without TLS"), /K32: /);
});
