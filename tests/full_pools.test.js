// One client fills a pool of the chain's only validator, and a funded trader still logs in, trades and reads.
// src/validator/ingress/sessions_test.cpp has the pools that are too large to fill here.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { ChainVerifier, openTlsTransport, parseKeyFile } from "../sdk/typescript/dist/index.js";
import { LoginSigner } from "../sdk/typescript/dist/login-signer.js";
import { ValidatorLink } from "../sdk/typescript/dist/validator-link.js";
import { Devnet, runProgram, runTuvalo, runTuvaloToExit, tuvaloProgram, waitUntil } from "./harness/devnet.js";
import { callOperator, fetchJson } from "./harness/observations.js";

let devnet, validator, chainId;

before(async () => {
  const options = "--validators 1 --observers 0 --traders 20 --markets 2 --proof-profile none".split(" ");
  devnet = await Devnet.start(...options, "--set-chain", "parameters.max_unfunded_account_count=20");
  process.env.XDG_STATE_HOME = devnet.scratchDirectory;
  // This leaves 544 sockets for traders, and 256 for each HTTP listener.
  await devnet.runCommand("down");
  const command = [tuvaloProgram, "devnet", "start", "--dir", devnet.directory];
  await runProgram("sh", ["-c", 'ulimit -n 4096 && exec "$@"', "sh", ...command]);
  const nodes = await devnet.readNodes();
  [validator] = nodes.validators;
  chainId = nodes.chain_id;
  await waitUntil("it is healthy", () => fetchJson(`${validator.http_url}/v1/health`));
});
after(() => devnet.stop());

async function assertService(traderOptions = ["--devnet", devnet.directory, "--trader", 0]) {
  const runAsTrader = async (line) => JSON.parse(await runTuvalo(...line.split(" "), ...traderOptions, "--json"));
  const price = Math.round((await runAsTrader("markets")).markets[0].oracle_price * 0.98);
  const { id } = await runAsTrader(`order place buy 0.001 BTCUSDC --price ${price}`);
  assert.ok((await runAsTrader("order list")).orders.some((order) => order.id === id));
}

/** Sends `text` on each of `socketCount` sockets, which read nothing, and waits until the validator closes one. */
async function fillWithSockets(context, url, socketCount, text) {
  const { hostname, port } = new URL(url);
  const sockets = [];
  context.after(() => sockets.forEach((socket) => socket.destroy()));
  while (sockets.length < socketCount) {
    const socket = connect(Number(port), hostname).on("error", () => {});
    sockets.push(socket);
    await once(socket, "connect");
    socket.write(text);
  }
  await waitUntil("the validator closes a socket", () => {
    // A socket with unread data notices a reset only when it writes.
    for (const socket of sockets) if (socket.readableLength > 0) socket.write("\r\n");
    return sockets.some((socket) => socket.destroyed);
  });
}

test("unfinished handshakes", async (context) => {
  await fillWithSockets(context, `tcp://${validator.client_address}`, 600, "");
  await assertService();
});

test("connections of the public HTTP listener", async (context) => {
  await fillWithSockets(context, validator.http_url, 300, "GET / HT");
  await assertService();
  await runTuvalo("stake", "show", "--url", validator.http_url);
});

test("connections and bodies of the operator listener", async (context) => {
  const header = "POST /v1/deposits HTTP/1.1\r\nContent-Length: 16000000\r\n";
  await fillWithSockets(context, validator.operator_url, 300, `${header}\r\n${"x".repeat(100_000)}`);
  await fillWithSockets(context, validator.operator_url, 300, header);
  await assertService();
  assert.equal((await callOperator(devnet, validator, "/v1/deposits")).status, 200);
});

test("slots of unfunded accounts", async () => {
  const genesisOptions = ["--genesis", join(devnet.directory, "genesis.toml")];
  let keyCount = 0;
  const keyOptions = await waitUntil("a registration needs a deposit", async () => {
    const path = join(devnet.scratchDirectory, `unfunded-${++keyCount}.key`);
    await runTuvalo("key", "create", "--output", path);
    const { errors } = await runTuvaloToExit(["key", "register", "--key-file", path, ...genesisOptions]);
    return /deposit/.test(errors) && ["--key-file", path];
  });
  const [account] = /tuvalo1\w+/.exec(await runTuvalo("key", "show", ...keyOptions));
  await devnet.runCommand("deposit", 1000, "--account", account);
  await runTuvalo("key", "register", ...keyOptions, ...genesisOptions);
  await assertService([...keyOptions, ...genesisOptions]);
});

test("unread HTTP replies", async (context) => {
  const firstHeight = (await fetchJson(`${validator.http_url}/v1/status`)).finalized_height;
  await runTuvaloToExit(["load", "--devnet", devnet.directory, "--rate", 2000, "--duration", 10]);
  const target = `/v1/raw/blocks?from=${firstHeight}&count=1024`;
  const replyBytes = (await (await fetch(validator.http_url + target)).arrayBuffer()).byteLength;
  const socketCount = Math.min(300, Math.ceil((160 << 20) / replyBytes));
  await fillWithSockets(context, validator.http_url, socketCount, `GET ${target} HTTP/1.1\r\n\r\n`.repeat(32));
  await assertService();
  await runTuvalo("stake", "show", "--url", validator.http_url);
});

test("searches for old updates", async (context) => {
  const path = join(devnet.scratchDirectory, "flooder.key");
  await devnet.runCommand("trader-key", "--trader", 1, "--output", path);
  const [signer, verifier] = [parseKeyFile(await readFile(path, "utf8")), new ChainVerifier(chainId)];
  const loginSigner = new LoginSigner(verifier, signer);
  const linkContext = { verifier, signer, loginSigner, openTransport: openTlsTransport, transferTimeoutMs: 60_000 };
  const request = { kind: "dropRequest", epoch: 1, height: 2n, accounts: Array(256).fill(signer.accountId) };
  let replyCount = 0;
  for (let linkCount = 0; linkCount < 4; ++linkCount) {
    const sendRequest = () => link.sendMessage({ ...request, requestId: link.allocateRequestId() });
    const link = new ValidatorLink(linkContext, ({ kind }) => {
      if (kind !== "dropReply") return;
      ++replyCount;
      sendRequest();
    });
    context.after(() => link.close());
    await link.open(validator.client_address, undefined, 60_000);
    await link.logIn(60_000);
    for (let count = 0; count < 100; ++count) sendRequest();
  }
  await waitUntil("the flood is answered", () => replyCount > 400);
  await assertService();
  const servedCount = replyCount;
  await waitUntil("the flood continues", () => replyCount > servedCount);
});
