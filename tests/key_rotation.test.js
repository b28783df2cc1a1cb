// Key rotations and jailing, as operators, traders and verifiers see them.
import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { cp, readFile, rename, rm, symlink, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { connectTrader, readKeys } from "../sdk/typescript/test/support.js";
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

/** Resolves to the new public key, whose file is next-keys/consensus.key. */
async function createNextKey(devnet, index) {
  return (await runTuvalo("keygen", "--dir", getPath(devnet, index, "next-keys"), "--only", "consensus")).split('"')[1];
}

const runUpdate = (devnet, index, server, ...options) =>
  runTuvalo("stake", "update", ...options, "--keys", getPath(devnet, index, "keys"), "--url", server.http_url);

const hasRetainedKeys = (validator) => existsSync(join(validator.data_dir, "retained-keys"));

/** Resolves to the new public key. */
async function requestKey(devnet, index, server) {
  const key = await createNextKey(devnet, index);
  await runUpdate(devnet, index, server, "--consensus-key", key);
  return key;
}

const replaceKeyFile = (devnet, index) =>
  rename(getPath(devnet, index, "next-keys/consensus.key"), getPath(devnet, index, "keys/consensus.key"));

async function startValidator(devnet, { index, http_url }, ...options) {
  await devnet.runCommand("start", "--validator", index, ...options);
  await waitUntil(`validator ${index} is healthy`, () => fetchJson(`${http_url}/v1/health`));
}

async function installKey(devnet, validator) {
  await devnet.runCommand("down", "--validator", validator.index);
  await replaceKeyFile(devnet, validator.index);
  await startValidator(devnet, validator);
}

/** Leaves the node running with both keys, and the new one in force. Resolves to that key. */
async function startRotation(devnet, validator) {
  const { index } = validator;
  const key = await createNextKey(devnet, index);
  await devnet.runCommand("down", "--validator", index);
  await startValidator(devnet, validator, "--set", "next_consensus_key_file=next-keys/consensus.key");
  await waitUntil("the key in force is retained", () => hasRetainedKeys(validator));
  await runUpdate(devnet, index, validator, "--consensus-key", key);
  await waitUntil("the retained key is deleted", () => !hasRetainedKeys(validator));
  return key;
}

/** Leaves the node running with only the new key. Resolves to that key. */
async function rotateKey(devnet, validator) {
  const key = await startRotation(devnet, validator);
  const configPath = getPath(devnet, validator.index, "config.toml");
  await writeFile(configPath, (await readFile(configPath, "utf8")).replace(/^next_consensus_key_file.*$/m, ""));
  await installKey(devnet, validator);
  return key;
}

async function waitForBlocks({ http_url }) {
  const fetchHeight = async () => (await fetchJson(`${http_url}/v1/status`))?.finalized_height;
  const height = await waitUntil("the node answers", fetchHeight);
  await waitUntil("the chain advances", async () => (await fetchHeight()) > height + 10);
}

const waitForLog = ({ log_file }, pattern) =>
  waitUntil(`the log matches ${pattern}`, async () => pattern.test(await readFile(log_file, "utf8")));

const waitForVerifier = ({ operator_url }) =>
  waitUntil("the verifier is connected", async () => {
    return /^tuvalo_connected_verifiers 1/m.test(await (await fetch(`${operator_url}/metrics`)).text());
  });

test("V45: a validator has no TLS key that another could name", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  assert.doesNotMatch(JSON.stringify(await fetchOperator(validators[0], 1)), /tls_key/);
  assert.doesNotMatch(await readFile(join(devnet.directory, "genesis.toml"), "utf8"), /tls_key/);
  assert.ok(!existsSync(getPath(devnet, 1, "keys/tls.key")));
  await assert.rejects(runUpdate(devnet, 0, validators[0], "--tls-key", "ab".repeat(32)), /--tls-key/);
});

for (const [stakes, claimant, victim, bystander] of [
  ["5,28,27,20,20", 0, 3, 4],
  ["20,28,27,20,5", 4, 0, 3],
]) {
  test(`V45: member ${claimant} cannot halt the chain by naming member ${victim}'s present or retired key`, async (context) => {
    const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50, "--stakes", stakes);
    const server = validators[1];
    const claimKey = (...options) => runUpdate(devnet, claimant, server, ...options);
    const retiredKey = (await fetchOperator(server, victim)).consensus_key;
    const presentKey = await startRotation(devnet, validators[victim]);
    for (const key of [retiredKey, presentKey]) await assert.rejects(claimKey("--consensus-key", key));
    // Here the claimant has even got the secret keys.
    const claimFile = (path) => claimKey("--consensus-key-file", getPath(devnet, victim, path));
    await assert.rejects(claimFile("next-keys/consensus.key"), /belongs to/);
    await claimFile("keys/consensus.key");
    await waitUntil(
      "it is in force",
      async () => (await fetchOperator(server, claimant))?.consensus_key === retiredKey,
    );
    // The remaining stake is a quorum only if the victim reconnects, and signs votes and results as itself.
    for (const index of [claimant, victim, bystander]) await devnet.runCommand("down", "--validator", index);
    await devnet.runCommand("start", "--validator", victim);
    const fetchEpoch = async () => (await fetchJson(`${server.http_url}/v1/status`)).epoch;
    const epoch = await fetchEpoch();
    await waitUntil("two epochs have ended", async () => (await fetchEpoch()) >= epoch + 2);
  });
}

test("traders and a validator with an empty disk connect with the genesis after every key is rotated", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50);
  for (const validator of validators) await rotateKey(devnet, validator);
  const keyPath = join(devnet.scratchDirectory, "trader.key");
  await devnet.runCommand("trader-key", "--trader", 0, "--output", keyPath);
  const command = ["balance", "--key-file", keyPath, "--genesis", join(devnet.directory, "genesis.toml")];
  const { exitCode, errors } = await runTuvaloToExit(command, { XDG_STATE_HOME: devnet.scratchDirectory });
  assert.equal(exitCode, 0, errors);
  await (await connectTrader(context, devnet, await readKeys(devnet, 0))).readMarkets();

  await devnet.runCommand("down", "--validator", 3);
  await rm(validators[3].data_dir, { recursive: true });
  await startValidator(devnet, validators[3]);
});

test("a validator keeps its verifier through a rotation and a restart, and the log names the key", async (context) => {
  const { devnet, validators, verifiers } = await startDevnet(context, "--verifiers", 1, "--epoch-blocks", 50);
  const key = await rotateKey(devnet, validators[1]);
  await devnet.runCommand("down");
  await devnet.runCommand("start");
  await waitForVerifier(validators[1]);
  await waitForLog(verifiers[1], new RegExp(`admitted a validator by an earlier key.*${key}`));
});

test("a validator names the key that its verifier does not accept", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--verifiers", 1, "--epoch-blocks", 50);
  const key = await rotateKey(devnet, validators[1]);
  await devnet.runCommand("down", "--validator", 1);
  await rm(join(validators[1].data_dir, "verifier-client-identity"));
  await devnet.runCommand("start");
  await waitForLog(validators[1], new RegExp(`cannot use verifier .*${key}`));
});

test("a verifier whose configuration lists a validator's tls.key admits it", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--verifiers", 1);
  await devnet.runCommand("down");
  const keyLine = await runTuvalo("keygen", "--dir", getPath(devnet, 1, "keys"), "--only", "tls");
  const configPath = join(devnet.directory, "verifier-1/config.toml");
  await writeFile(configPath, (await readFile(configPath, "utf8")).replace(/^consensus_key.*$/m, keyLine));
  await devnet.runCommand("start");
  await waitUntil("validator 1 is healthy", () => fetchJson(`${validators[1].http_url}/v1/health`));
  await waitForVerifier(validators[1]);
});

test("a validator that has missed key requests is reached by the peers that switched early", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  await devnet.runCommand("down", "--validator", 3);
  for (const validator of validators.slice(0, 3)) {
    await requestKey(devnet, validator.index, validators[0]);
    await waitUntil("the node has seen the request", () => hasRetainedKeys(validator));
  }
  await devnet.runCommand("down");
  for (const index of [0, 1, 2]) await replaceKeyFile(devnet, index);
  await devnet.runCommand("start");
  await waitUntil("validator 3 is healthy", () => fetchJson(`${validators[3].http_url}/v1/health`));
});

test("a validator that knows only retired keys of the running peers ends a halt", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50, "--stakes", "1,1,1,1");
  await devnet.runCommand("down", "--validator", 3);
  const oldDisk = join(devnet.scratchDirectory, "old-disk");
  await cp(validators[3].data_dir, oldDisk, { recursive: true });
  await startValidator(devnet, validators[3]);
  for (const index of [0, 1]) await rotateKey(devnet, validators[index]);
  for (const index of [3, 2]) await devnet.runCommand("down", "--validator", index);
  // Only the safety record stays current, so the validator may vote as soon as it has caught up.
  await cp(join(validators[3].data_dir, "safety"), join(oldDisk, "safety"));
  await rm(validators[3].data_dir, { recursive: true });
  await rename(oldDisk, validators[3].data_dir);
  await devnet.runCommand("start", "--validator", 3);
  await waitForBlocks(validators[0]);
});

test("a validator that holds only its retired key degrades the status until it has the new one", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50);
  const key = await requestKey(devnet, 3, validators[0]);
  await waitUntil("the key is in force", async () => (await fetchOperator(validators[0], 3))?.consensus_key === key);
  await waitForLog(validators[0], new RegExp(`ignoring validator 3: .*expected ${key}`));
  assert.equal((await runTuvaloToExit(["status", "--url", validators[0].http_url])).exitCode, 3);
  await installKey(devnet, validators[3]);
  await waitUntil("the retained key is deleted", () => !hasRetainedKeys(validators[3]));
});

test("a validator that restarts before it has finished a rotation still counts toward the quorum", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50, "--stakes", "1,1,1,1");
  for (const index of [1, 3]) await startRotation(devnet, validators[index]);
  for (const index of [2, 3]) await devnet.runCommand("down", "--validator", index);
  await startValidator(devnet, validators[3]);
  await waitForBlocks(validators[0]);
});

test("validators that overwrite consensus keys in force keep the chain live", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  for (const validator of validators.slice(1)) {
    const oldKey = (await fetchOperator(validators[0], validator.index)).consensus_key;
    const newKey = await requestKey(devnet, validator.index, validators[0]);
    const entry = await fetchOperator(validators[0], validator.index);
    assert.deepEqual([entry.consensus_key, entry.requested?.consensus_key], [oldKey, newKey]);
    await waitUntil("the node has seen the request", () => hasRetainedKeys(validator));
    await installKey(devnet, validator);
  }
  assert.match(await runTuvalo("stake", "show", "--url", validators[0].http_url), /validator-003 are not in force/);
  await waitForBlocks(validators[0]);
});

test("a copy of the data directory signs with the retained key only at its operator's request", async (context) => {
  const { devnet, validators } = await startDevnet(context);
  const { data_dir, log_file, http_url } = validators[3];
  await requestKey(devnet, 3, validators[0]);
  await waitUntil("the node has seen the request", () => hasRetainedKeys(validators[3]));
  await devnet.runCommand("down", "--validator", 3);
  await replaceKeyFile(devnet, 3);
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
  const key = await startRotation(devnet, validator);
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

test("V60: status does not count a stopped validator whose HTTP address reaches another", async (context) => {
  const { devnet, validators } = await startDevnet(context, "--epoch-blocks", 50, "--observers", 0);
  const [server] = validators;
  const address = new URL(server.http_url).host;
  await runUpdate(devnet, 3, server, "--http-address", address);
  await waitUntil(
    "the address is in force",
    async () => (await fetchJson(`${server.http_url}/v1/chain`))?.validators[3].http_address === address,
  );
  await devnet.runCommand("down", "--validator", 3);

  const { output } = await runTuvaloToExit(["status", "--url", server.http_url, "--json"]);
  const status = JSON.parse(output);
  assert.equal(status.validators[3].error, `validator 0 answers at ${address}, expected validator 3`);
  assert.equal(status.validators[0].error, undefined);
  assert.notEqual(status.health, "healthy");
  assert.ok(status.voting_stake_share <= 0.75, `voting_stake_share is ${status.voting_stake_share}`);
});
