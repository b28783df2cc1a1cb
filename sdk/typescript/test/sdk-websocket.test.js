// Noise over WebSocket: to a validator, through the relay, and through a relay that reads or alters what it carries.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { createWebSocketTransport } from "@tuvalo/sdk";
import { WebSocket, WebSocketServer } from "ws";

import { Devnet, runTuvalo, tuvaloProgram, waitUntil } from "../../../tests/harness/devnet.js";
import { NoiseInitiator } from "../dist/crypto/noise.js";
import { FrameReader } from "../dist/transport.js";
import { connectTrader, expiryBlocks, readKeys, timeoutMs } from "./support.js";

const subprotocol = "tuvalo-noise-1";
const fromHex = (text) => Buffer.from(text, "hex");
const toHex = (bytes) => Buffer.from(bytes).toString("hex");
const useRelays = (...relayUrls) => createWebSocketTransport({ relayUrls, webSocketClass: WebSocket });
let devnet, validators;
let nextOrderId = 1n;

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", 1, "--proof-profile", "none", "--epoch-blocks", 50);
  ({ validators } = await devnet.readNodes());
});
after(() => devnet?.stop());

async function startRelay(context, ...options) {
  const genesisPath = join(devnet.directory, "genesis.toml");
  const relay = spawn(tuvaloProgram, ["relay", "--genesis", genesisPath, "--listen", "127.0.0.1:0", ...options]);
  context.after(() => relay.kill());
  let log = "";
  for (const stream of [relay.stdout, relay.stderr]) stream.on("data", (text) => (log += text));
  return waitUntil("the relay listens", () => /ws:\/\/\S+/.exec(log)?.[0]);
}

/** A relay that passes each message through `alterMessage`, and connects to `getAddress(requestedAddress)`. */
async function startDishonestRelay(context, alterMessage, getAddress = (address) => address) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (client, { url }) => {
    const validator = new WebSocket(`ws://${getAddress(decodeURIComponent(url.split("/").at(-1)))}/`, subprotocol);
    const opened = new Promise((resolve) => validator.on("open", resolve));
    let messageIndex = 0;
    client.on("message", (bytes) => opened.then(() => validator.send(alterMessage(bytes))));
    validator.on("message", (bytes) => client.send(alterMessage(bytes, messageIndex++)));
    for (const event of ["close", "error"]) {
      client.on(event, () => validator.terminate());
      validator.on(event, () => client.terminate());
    }
  });
  await once(server, "listening");
  return `ws://127.0.0.1:${server.address().port}`;
}

async function placeOrders(trader, count) {
  const order = { kind: "placeOrder", market: 0, side: "buy", price: 950_000n, size: 1n };
  const orders = Array.from({ length: count }, () => ({ ...order, clientOrderId: nextOrderId++ }));
  const outcome = await trader.submitBatch(orders, expiryBlocks).at(-1).waitUntilFinal(timeoutMs);
  assert.deepEqual([outcome.state, outcome.refusal], ["saved", undefined]);
}

async function readCloseReason(relayUrl, address) {
  const socket = new WebSocket(`${relayUrl}/v1/validators/${encodeURIComponent(address)}`, subprotocol);
  return String((await once(socket, "close"))[1]);
}

test("the handshake matches the Cacophony project's vector", () => {
  const secret = fromHex("893e28b9dc6ca8d611ab664754b8ceb7bac5117349a4439a6b0569da977c464a");
  const initiator = new NoiseInitiator(Buffer.from("John Galt"), secret, Buffer.from("Ludwig von Mises"));
  assert.match(toHex(initiator.firstMessage), /^ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c79444c75/);
  const { payload, handshakeHash, sender, receiver } = initiator.finishHandshake(
    fromHex(
      "95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f1448088430da8899553a0e2d18bb3bcdf632634e25dd60e400ecc50c3" +
        "71de2cd83257c7636c5913e463b6bd3f3efe3eb1c9e92f10dde5d45c312e42ff98cfadd9f9e92b01ec7604e5d2150eef5db0aed53ab203",
    ),
  );
  assert.equal(Buffer.from(payload).toString(), "Murray Rothbard");
  assert.equal(toHex(handshakeHash), "6959d38aed4b70824a50c722b47c07e00e88eb3eb14f351c11cbee4f56dac33b");
  assert.deepEqual(
    ["F. A. Hayek", "Jean-Baptiste Say"].map((text) => toHex(sender.sealMessage(Buffer.from(text)))),
    [
      "deefd230bea16077f1ceecaad5e4284c3bf2c564e20f694a61b9d4",
      "9c9608d8fc3ef689ae393775e8bb60c16f28ab12ff5c94015961e54addb3d64983",
    ],
  );
  const reply = fromHex("6bfa60de93cf432f460dcc86cf66716c22ffb502125832433808c0");
  assert.equal(Buffer.from(receiver.openMessage(reply)).toString(), "Carl Menger");
  assert.throws(() => receiver.openMessage(reply), /failed authentication/);
});

test("frames are the same at every split of their stream", () => {
  const stream = fromHex("0100000061" + "03000000626364" + "020000806e6f");
  for (let partSize = 1; partSize <= stream.length; ++partSize) {
    const frames = [];
    const reader = new FrameReader({ onFrame: (frame) => frames.push(toHex(frame)) });
    assert.throws(() => {
      for (let offset = 0; offset < stream.length; offset += partSize)
        reader.addBytes(stream.subarray(offset, offset + partSize));
    }, /closed the connection: no$/);
    assert.deepEqual(frames, ["61", "626364"]);
  }
});

test("a trader sends and reads frames of several messages, directly and through the second of two relays", async (context) => {
  const closedServer = await startDishonestRelay(context, () => Buffer.alloc(0));
  for (const openTransport of [useRelays(), useRelays(closedServer, await startRelay(context))]) {
    const trader = await connectTrader(context, devnet, await readKeys(devnet, 0), { openTransport });
    for (let batchCount = 0; batchCount < 2; ++batchCount) await placeOrders(trader, 128);
    assert.equal((await trader.readAccount()).openOrders.length, Number(nextOrderId - 1n));
  }
});

test("C94: each address is tried through every relay, whatever fails in between", async () => {
  const urls = [];
  class FailingSocket extends EventTarget {
    constructor(url) {
      super();
      urls.push(url);
      queueMicrotask(() => this.dispatchEvent(new Event("error")));
    }
    close() {}
  }
  const openTransport = createWebSocketTransport({ relayUrls: ["ws://a", "ws://b"], webSocketClass: FailingSocket });
  for (const address of ["first:1", "second:1", "first:1", "second:1"])
    await assert.rejects(openTransport({ address, signal: new AbortController().signal, onClose() {} }));
  assert.equal(new Set(urls).size, 4);
});

test("a relay sees no account, key or order id", async (context) => {
  const messages = [];
  const relayUrl = await startDishonestRelay(context, (bytes) => (messages.push(bytes), bytes));
  const keys = await readKeys(devnet, 1);
  const trader = await connectTrader(context, devnet, keys, { openTransport: useRelays(relayUrl) });
  await placeOrders(trader, 1);
  const secrets = [keys.accountId, keys.key.publicKey, trader.updates.at(-1).outcomes[0].orderId];
  assert.ok(messages.length > 4);
  for (const secret of secrets) assert.ok(!Buffer.concat(messages).includes(secret));
});

test("a relay that alters a message, or connects to another validator, is detected", async (context) => {
  const flipBit = (targetIndex) => (bytes, index) => (index === targetIndex && (bytes[bytes.length - 1] ^= 1), bytes);
  const getOtherAddress = (address) => validators.find((other) => other.client_address !== address).client_address;
  const cases = [
    [await startDishonestRelay(context, flipBit(0)), /failed authentication/],
    [await startDishonestRelay(context, flipBit(1)), /failed authentication/],
    [await startDishonestRelay(context, (bytes) => bytes, getOtherAddress), /does not name the validator's/],
  ];
  for (const [relayUrl, cause] of cases) {
    const options = { openTransport: useRelays(relayUrl), timeoutMs: 3000 };
    const connect = async () => connectTrader(context, devnet, await readKeys(devnet, 1), options);
    // A slow machine may end an attempt with a timeout.
    await waitUntil(`connecting fails with ${cause}`, () =>
      connect().then(
        () => assert.fail("the trader connected"),
        (error) => cause.test(error.message),
      ),
    );
  }
});

test("the relay connects only to the chain's validators, and passes nothing of a server that is none", async (context) => {
  const requests = [];
  const server = createServer((socket) =>
    socket.once("data", (bytes) => (requests.push(String(bytes)), socket.end("HTTP/1.1 200 OK\r\n\r\nprivate"))),
  ).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const address = `127.0.0.1:${server.address().port}`;
  const relayUrl = await startRelay(context);
  assert.match(await readCloseReason(relayUrl, address), /no validator of the chain has this client address/);
  assert.equal(requests.length, 0);

  const keyOptions = ["--url", validators[0].http_url, "--keys", join(devnet.directory, "validator-3/keys")];
  await runTuvalo("stake", "update", ...keyOptions, "--client-address", address);
  await waitUntil("the relay has the new set", async () =>
    /unreachable/.test(await readCloseReason(relayUrl, address)),
  );
  assert.match(requests[0], /^GET \/ HTTP\/1.1\r\nHost: validator\r\n/);
});

test("the relay refuses a connection past its limit, and takes one again after a close", async (context) => {
  const relayUrl = await startRelay(context, "--max-connections", 1);
  const openSocket = () => {
    const socket = new WebSocket(`${relayUrl}/v1/validators/${validators[0].client_address}`, subprotocol);
    context.after(() => socket.terminate());
    return once(socket, "open").then(() => socket);
  };
  const first = await openSocket();
  await assert.rejects(openSocket(), /503|ECONNRESET|hang up/);
  first.terminate();
  await waitUntil("the relay has room", () => openSocket().catch(() => undefined));
});
