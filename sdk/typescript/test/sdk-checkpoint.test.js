// A client that has connected before skips the epochs that it has verified.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvalo, waitUntil } from "../../../tests/harness/devnet.js";
import {
  connectTrader,
  expiryBlocks,
  interceptMessages,
  makeOrder,
  readKeys,
  submitUntilSaved,
  writeKeyFile,
} from "./support.js";

let devnet;
let keys;
let checkpoint;
let checkpointEpoch;

before(async (context) => {
  const options = ["--validators", 1, "--observers", 0, "--epoch-blocks", 50, "--proof-profile", "none"];
  devnet = await Devnet.start("--traders", 1, "--markets", 1, ...options, "--set-chain", "block_interval_ms=10");
  keys = await readKeys(devnet, 0);
  const trader = await connectTrader(context, devnet, keys);
  await waitUntil("epoch 33 has begun", () => trader.getStatus().epoch > 32, 600_000);
  checkpoint = trader.getCheckpoint();
  checkpointEpoch = trader.getStatus().epoch;
});
after(() => devnet.stop());

test("a trader fetches only the later epochs, and trades", async (context) => {
  const epochs = [];
  const openTransport = interceptMessages((message) => {
    if (message.kind === "epochProofs") epochs.push(...message.proofs.map(({ info }) => info.epoch));
    return message;
  });
  const trader = await connectTrader(context, devnet, keys, { checkpoint, openTransport });
  const order = await makeOrder(trader, "buy");
  assert.equal((await submitUntilSaved(() => trader.placeOrder(order, expiryBlocks))).state, "saved");
  await waitUntil("a later epoch is proven", () => epochs.length > 0);
  assert.equal(Math.min(...epochs), checkpointEpoch + 1);
});

test("a damaged checkpoint, and a resumeAfter below it, are refused", async (context) => {
  const damaged = checkpoint.with(-1, checkpoint.at(-1) ^ 1);
  await assert.rejects(connectTrader(context, devnet, keys, { checkpoint: damaged }), /does not announce/);
  await assert.rejects(connectTrader(context, devnet, keys, { checkpoint, resumeAfter: 1n }), /checkpoint starts at/);
});

test("the terminal keeps a checkpoint of the same format, and replaces a damaged one", async (context) => {
  process.env.XDG_STATE_HOME = devnet.scratchDirectory;
  const { chain_id: chainId, validators } = await devnet.readNodes();
  const path = join(devnet.scratchDirectory, "tuvalo", "checkpoints", chainId);
  const keyFile = await writeKeyFile(devnet, 0);
  const readBalance = () =>
    runTuvalo("balance", "--key-file", keyFile, "--chain-id", chainId, "--validator", validators[0].client_address);
  await readBalance();
  for (const contents of [checkpoint, "damaged"]) {
    await writeFile(path, contents);
    await readBalance();
    await connectTrader(context, devnet, keys, { checkpoint: await readFile(path) });
  }
});
