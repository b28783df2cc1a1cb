// Key rotations and jailing, as operators, traders and verifiers see them.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { cp, readFile, rename, rm, symlink } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { Devnet, runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";
import { fetchJson } from "./harness/observations.js";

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
async function requestKey(devnet, kind, index, server) {
  const key = (await runTuvalo("keygen", "--dir", getPath(devnet, index, "next-keys"), "--only", kind)).split('"')[1];
  await runTuvalo(
    "stake",
    "update",
    `--${kind}-key`,
    key,
    "--keys",
    getPath(devnet, index, "keys"),
    "--url",
    server.http_url,
  );
  return key;
}

async function installKey(devnet, kind, { index, http_url }) {
  await devnet.runCommand("down", "--validator", index);
  await rename(getPath(devnet, index, `next-keys/${kind}.key`), getPath(devnet, index, `keys/${kind}.key`));
  await devnet.runCommand("start");
  await waitUntil(`validator ${index} is healthy`, () => fetchJson(`${http_url}/v1/health`));
}

test("validators that switch TLS keys before they are in force keep the chain live", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  for (const index of [1, 2, 3]) {
    const oldKey = (await fetchOperator(validators[0], index)).tls_key;
    const newKey = await requestKey(devnet, "tls", index, validators[0]);
    const entry = await fetchOperator(validators[0], index);
    assert.deepEqual([entry.tls_key, entry.requested?.tls_key], [oldKey, newKey]);
  }
  assert.match(await runTuvalo("stake", "show", "--url", validators[0].http_url), /validator-003 are not in force/);
  for (const validator of validators.slice(1)) await installKey(devnet, "tls", validator);
  const fetchHeight = async () => (await fetchJson(`${validators[0].http_url}/v1/status`)).finalized_height;
  const height = await fetchHeight();
  await waitUntil("the chain advances", async () => (await fetchHeight()) > height + 10);
});

test("a trader connects with the genesis after every TLS key is rotated", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50);
  for (const validator of validators) {
    const server = validators[(validator.index + 1) % validators.length];
    const key = await requestKey(devnet, "tls", validator.index, server);
    await waitUntil("the key is in force", async () => (await fetchOperator(server, validator.index))?.tls_key === key);
    await installKey(devnet, "tls", validator);
  }
  const keyPath = join(devnet.scratchDirectory, "trader.key");
  await devnet.runCommand("trader-key", "--trader", 0, "--output", keyPath);
  const command = ["balance", "--key-file", keyPath, "--genesis", join(devnet.directory, "genesis.toml")];
  const { exitCode, errors } = await runTuvaloToExit(command, { XDG_STATE_HOME: devnet.scratchDirectory });
  assert.equal(exitCode, 0, errors);
});

test("a validator keeps its verifier through a TLS rotation, and names the key to list", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--verifiers", 1, "--epoch-blocks", 50);
  const key = await requestKey(devnet, "tls", 1, validators[0]);
  await installKey(devnet, "tls", validators[1]);
  await waitUntil("the verifier is connected", async () => {
    return /^tuvalo_connected_verifiers 1/m.test(await (await fetch(`${validators[1].operator_url}/metrics`)).text());
  });
  const pattern = new RegExp(`admitted an earlier TLS key .*${key}`);
  await waitUntil("the log names the key", async () => pattern.test(await readFile(validators[1].log_file, "utf8")));
});

test("a validator names the key that its verifier does not accept", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--verifiers", 1, "--epoch-blocks", 50);
  const key = await requestKey(devnet, "tls", 1, validators[0]);
  await rm(join(validators[1].data_dir, "retained-keys"));
  await installKey(devnet, "tls", validators[1]);
  const pattern = new RegExp(`cannot use verifier .*${key}`);
  await waitUntil("the log names the key", async () => pattern.test(await readFile(validators[1].log_file, "utf8")));
});

const hasRetainedKeys = (validator) => existsSync(join(validator.data_dir, "retained-keys"));

test("a validator that has missed TLS key requests is reached by the peers that switched early", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  await devnet.runCommand("down", "--validator", 3);
  for (const validator of validators.slice(0, 3)) {
    await requestKey(devnet, "tls", validator.index, validators[0]);
    await waitUntil("the node has seen the request", () => hasRetainedKeys(validator));
  }
  await devnet.runCommand("down");
  for (const index of [0, 1, 2])
    await rename(getPath(devnet, index, "next-keys/tls.key"), getPath(devnet, index, "keys/tls.key"));
  await devnet.runCommand("start");
  await waitUntil("validator 3 is healthy", () => fetchJson(`${validators[3].http_url}/v1/health`));
});

test("a validator whose TLS key is retired serves the current state, and degrades the status", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50);
  const key = await requestKey(devnet, "tls", 3, validators[0]);
  await waitUntil("its own node shows the key", async () => (await fetchOperator(validators[3], 3))?.tls_key === key);
  await waitUntil("the status names the cause", async () => {
    const { exitCode, output } = await runTuvaloToExit(["status", "--url", validators[0].http_url]);
    return exitCode === 3 && /validator-003 .*replace tls\.key and restart/.test(output);
  });
  await waitUntil("its feeder can read the markets", () => fetchJson(`${validators[3].http_url}/v1/markets`));
  await installKey(devnet, "tls", validators[3]);
  await waitUntil("the retained key is deleted", () => !hasRetainedKeys(validators[3]));
});

test("a validator that has not switched to its new TLS key still counts toward the quorum", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50, "--stakes", "1,1,1,1");
  for (const index of [1, 3, 3]) {
    await rm(getPath(devnet, index, "next-keys"), { recursive: true, force: true });
    const key = await requestKey(devnet, "tls", index, validators[0]);
    await waitUntil("the key is in force", async () => (await fetchOperator(validators[0], index))?.tls_key === key);
  }
  for (const index of [2, 3]) await devnet.runCommand("down", "--validator", index);
  const fetchHeight = async () => (await fetchJson(`${validators[0].http_url}/v1/status`)).finalized_height;
  const height = await fetchHeight();
  await devnet.runCommand("start", "--validator", 3);
  await waitUntil("the chain advances", async () => (await fetchHeight()) > height + 10);
  assert.equal((await fetch(`${validators[3].http_url}/v1/health`)).status, 503);
});

test("validators that overwrite consensus keys in force keep the chain live", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  for (const validator of validators.slice(1)) {
    await requestKey(devnet, "consensus", validator.index, validators[0]);
    await waitUntil("the node has seen the request", () => hasRetainedKeys(validator));
    await installKey(devnet, "consensus", validator);
  }
  const fetchHeight = async () => (await fetchJson(`${validators[0].http_url}/v1/status`)).finalized_height;
  const height = await fetchHeight();
  await waitUntil("the chain advances", async () => (await fetchHeight()) > height + 10);
});

test("a copy of the data directory signs with the retained key only at its operator's request", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  const { data_dir, log_file, http_url } = validators[3];
  await requestKey(devnet, "consensus", 3, validators[0]);
  await waitUntil("the node has seen the request", () => hasRetainedKeys(validators[3]));
  await devnet.runCommand("down", "--validator", 3);
  await rename(getPath(devnet, 3, "next-keys/consensus.key"), getPath(devnet, 3, "keys/consensus.key"));
  await rename(data_dir, `${data_dir}-original`);
  await cp(`${data_dir}-original`, data_dir, { recursive: true });
  await devnet.runCommand("start");
  await waitUntil("the node refuses the key", async () => /not signing with/.test(await readFile(log_file, "utf8")));
  await devnet.runCommand("down", "--validator", 3);
  assert.doesNotMatch(await readFile(log_file, "utf8"), /signing with its retained copy/);
  // The node cannot open this, like a file that another user owns.
  await symlink("absent", join(data_dir, "use-retained-key"));
  await devnet.runCommand("start");
  await waitUntil("the node votes", () => fetchJson(`${http_url}/v1/health`));
});

test("a validator deletes its retained consensus key once the new one is in force", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50);
  const [server, validator] = validators;
  const nextKeys = getPath(devnet, 1, "next-keys");
  const key = (await runTuvalo("keygen", "--dir", nextKeys, "--only", "consensus")).split('"')[1];
  await devnet.runCommand("down", "--validator", 1);
  await devnet.runCommand("start", "--validator", 1, "--set", `next_consensus_key_file=${nextKeys}/consensus.key`);
  await waitUntil("the key in force is retained", () => hasRetainedKeys(validator));
  await runTuvalo(
    "stake",
    "update",
    "--consensus-key",
    key,
    "--keys",
    getPath(devnet, 1, "keys"),
    "--url",
    server.http_url,
  );
  await waitUntil("the retained key is deleted", () => !hasRetainedKeys(validator));
  await waitUntil("the key is in force", async () => (await fetchOperator(server, 1))?.consensus_key === key);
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
