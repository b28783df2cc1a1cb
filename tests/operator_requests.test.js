// What `tuvalo stake` and `tuvalo vote` send, and what they report when replies are lost.
import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";
import { fetchJson, runAsOperator } from "./harness/observations.js";

let devnet, url;

before(async () => {
  const parameters = ["governance_delay_blocks=60", "min_bond_micro_usd=1000000"];
  const options = parameters.flatMap((assignment) => ["--set-chain", `parameters.${assignment}`]);
  devnet = await Devnet.start("--traders", 2, "--markets", 2, "--proof-profile", "none", ...options);
  url = (await devnet.readNodes()).validators[0].http_url;
});
after(() => devnet.stop());

const getKeyDirectory = (index) => join(devnet.directory, `validator-${index}/keys`);
const fetchOperator = async (index) =>
  (await fetchJson(`${url}/v1/staking`)).operators.find((entry) => entry.index === index);

/** Unbonds 100 USD through a proxy that drops `dropCount` replies, from that of the submission on. */
async function unbondWithLostReplies(index, dropCount, timeoutSeconds) {
  let isSubmitted = false;
  const proxy = createServer((incoming, outgoing) => {
    isSubmitted ||= incoming.method === "POST";
    const { method, headers } = incoming;
    const forwardReply = (reply) => {
      if (!isSubmitted || dropCount-- <= 0) return reply.pipe(outgoing.writeHead(reply.statusCode, reply.headers));
      reply.resume();
      outgoing.destroy();
    };
    incoming.pipe(request(url + incoming.url, { method, headers }, forwardReply));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const options = ["--url", `http://127.0.0.1:${proxy.address().port}`, "--keys", getKeyDirectory(index)];
  const result = await runTuvaloToExit(["stake", "unbond", "--amount", 100, "--timeout", timeoutSeconds, ...options]);
  proxy.close();
  return result;
}

test("a request whose reply is lost executes once and succeeds", async () => {
  const { exitCode, errors } = await unbondWithLostReplies(0, 2, 120);
  assert.equal(exitCode, 0, errors);
  assert.equal((await fetchOperator(0)).bond_micro_usd, 900_000_000);
});

test("a request whose outcome cannot be read exits with 3", async () => {
  const { exitCode, errors } = await unbondWithLostReplies(1, Infinity, 1);
  assert.equal(exitCode, 3);
  assert.match(errors, /may still take effect/);
});

test("overlapping votes with partial files all take effect", async () => {
  const files = [
    ["market", 'name = "BTCUSDC"\n[[tiers]]\ninitial_margin_bps = 200\nmaintenance_margin_bps = 100'],
    ["market", 'name = "BTCUSDC"\ntaker_fee_ppm = 400'],
    ["parameters", "slash_bps = 1000"],
    ["parameters", "jail_after_blocks = 6000"],
  ];
  const path = join(devnet.scratchDirectory, "vote.toml");
  for (const index of [0, 1, 2, 3]) {
    for (const [kind, content] of files) {
      await writeFile(path, content);
      await runAsOperator(devnet, index, "vote", kind, "--file", path);
    }
  }
  await waitUntil("no proposal is left", async () => (await fetchJson(`${url}/v1/staking`)).proposals.length === 0);
  const { parameters } = await fetchJson(`${url}/v1/staking`);
  assert.deepEqual([parameters.slash_bps, parameters.jail_after_blocks], [1000, 6000]);
  const [market] = (await fetchJson(`${url}/v1/markets`)).markets;
  assert.deepEqual([market.taker_fee_ppm, market.tiers[0].maintenance_margin_bps], [400, 100]);
});

test("a new consensus key is accepted only with its file", async () => {
  const createKey = async (directory) =>
    (await runTuvalo("keygen", "--dir", directory, "--only", "consensus")).split('"')[1];
  const updateKey = (key) => runAsOperator(devnet, 3, "stake", "update", "--consensus-key", key);
  await assert.rejects(updateKey(await createKey(join(devnet.scratchDirectory, "other"))), /--consensus-key-file/);
  await updateKey(await createKey(join(getKeyDirectory(3), "../next-keys")));
});
