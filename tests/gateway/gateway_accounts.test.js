// One gateway process with many accounts: no API key reaches another account, and no account's fault stops another.
import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, mkdir, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, it } from "node:test";

import { runTuvalo, waitUntil } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { BID, callUntilAnswered, getOrder, openSocket, openUserStream, placeOrder } from "./order_testing.js";
import { SharedGateway } from "./shared_gateway.js";

const MAX_ACTION_RATE = 200;
const MAX_PENDING_REQUESTS = 20;
let devnet, shared, alice, bob;

async function listOpenNames(account) {
  return (await callUntilAnswered(account, "GET", "openOrders")).map((order) => order.clientOrderId);
}

async function callSocket(socket, method, params, signer) {
  const id = socket.messages.length;
  const fields = { ...params, timestamp: Date.now(), recvWindow: 60_000 };
  const payload = Object.keys(fields)
    .sort()
    .map((name) => `${name}=${fields[name]}`);
  if (signer) fields.signature = signer.sign(payload.join("&"));
  socket.send(JSON.stringify({ id, method, params: fields }));
  const reply = await waitUntil(`${method} is answered`, () => socket.messages[id]);
  return reply.result ?? reply.error;
}

before(async () => {
  devnet = await GatewayDevnet.start();
  const limits = `max_account_action_rate = ${MAX_ACTION_RATE}\nmax_account_pending_requests = ${MAX_PENDING_REQUESTS}`;
  shared = await SharedGateway.create(devnet.devnet, limits);
  await shared.addTrader("alice", 0);
  await shared.start();
  await shared.addTrader("bob", 1);
  [alice, bob] = await Promise.all([shared.connectTo("alice"), shared.connectTo("bob")]);
});

after(async () => {
  await shared?.stop();
  await devnet?.stop();
});

it("keeps each account's orders, names and events to its own API key", async () => {
  const [aliceStream, bobStream] = await Promise.all([alice, bob].map(openUserStream));
  const order = await placeOrder(alice, "private");
  assert.deepEqual(await listOpenNames(bob), []);
  for (const reference of [{ origClientOrderId: "private" }, { orderId: order.chainOrderId }]) {
    for (const method of ["GET", "DELETE"])
      assert.ok((await bob.call(method, "/fapi/v1/order", reference)).code < 0, `${method} fails`);
  }
  await placeOrder(alice, "same");
  await placeOrder(bob, "same", { price: "98000" });
  await bob.call("DELETE", "/fapi/v1/allOpenOrders", { symbol: BID.symbol });
  assert.deepEqual(await listOpenNames(alice), ["private", "same"]);

  const listEvents = (stream) => stream.messages.map(({ o }) => `${o.c} ${Number(o.p)} ${o.X}`);
  await waitUntil("both streams have their events", () => [aliceStream, bobStream].every((s) => s.messages[1]));
  assert.deepEqual(listEvents(bobStream), ["same 98000 NEW", "same 98000 CANCELED"]);
  await Promise.all([once(bobStream, "close"), bob.call("DELETE", "/fapi/v1/listenKey")]);
  await alice.call("DELETE", "/fapi/v1/order", { origClientOrderId: "same" });
  await waitUntil("the other stream goes on", () => aliceStream.messages[2]);
  assert.deepEqual(listEvents(aliceStream), ["private 99000 NEW", "same 99000 NEW", "same 99000 CANCELED"]);
  aliceStream.close();

  const mixed = new Gateway({ ...alice, api_secret: bob.api_secret });
  assert.equal((await mixed.call("GET", "/fapi/v1/openOrders")).code, -1022);
  const stranger = new Gateway({ ...alice, api_key: "0".repeat(64) });
  assert.equal((await stranger.call("GET", "/fapi/v1/openOrders")).code, -2015);
  const { body: status } = await stranger.send("GET", "/tuvalo/v1/status");
  assert.deepEqual(Object.keys(status).sort(), ["age_ms", "finalized_height", "state", "validator"]);
  assert.equal((await stranger.send("GET", "/fapi/v1/exchangeInfo")).body.symbols.length, 2);
});

it("gives a WebSocket session only the account that signed", async () => {
  const socket = await openSocket(bob, "/ws-fapi/v1");
  const query = { origClientOrderId: "private", apiKey: alice.api_key };
  assert.equal((await callSocket(socket, "session.logon", { apiKey: bob.api_key }, bob)).apiKey, bob.api_key);
  assert.equal((await callSocket(socket, "session.logon", { apiKey: alice.api_key }, bob)).code, -1022);
  assert.equal((await callSocket(socket, "order.status", query)).code, -1102);
  assert.equal((await callSocket(socket, "order.status", query, bob)).code, -1022);
  assert.equal((await callSocket(socket, "order.status", query, alice)).status, "NEW");
  assert.equal((await callSocket(socket, "order.status", { origClientOrderId: "same" })).status, "CANCELED");
  assert.equal((await callSocket(socket, "session.status", {})).apiKey, bob.api_key);
  socket.close();
});

it("applies the limits to the flooding account alone", async () => {
  // An order is listed as open until its outcome, so each reply waits for finality.
  const element = { ...BID, timeInForce: "IOC", newOrderRespType: "RESULT" };
  const batchOrders = JSON.stringify(Array(MAX_ACTION_RATE).fill(element));
  const sendBatch = () => bob.call("POST", "/fapi/v1/batchOrders", { batchOrders });
  const refusal = await waitUntil("the rate is exceeded", async () =>
    (await Promise.all([sendBatch(), sendBatch(), sendBatch()])).flat().find(({ msg }) => /action_rate/.test(msg)),
  );
  assert.equal(refusal.code, -1003);
  assert.equal((await alice.call("POST", "/fapi/v1/order", element)).code, undefined);

  const socket = await openSocket(bob, "/ws-fapi/v1");
  await callSocket(socket, "session.logon", { apiKey: bob.api_key }, bob);
  const request = { method: "account.balance", params: { timestamp: Date.now(), recvWindow: 60_000 } };
  for (let id = 0; id < 50 * MAX_PENDING_REQUESTS; ++id) socket.send(JSON.stringify({ id, ...request }));
  assert.deepEqual(await listOpenNames(alice), ["private"]);
  await waitUntil("the flood is answered", () => socket.messages[50 * MAX_PENDING_REQUESTS]);
  assert.ok(socket.messages.some(({ error }) => /max_account_pending_requests/.test(error?.msg)));
  assert.deepEqual(await listOpenNames(bob), []);
  socket.close();
});

it("removes an account, and adds it again with its orders", async () => {
  await waitUntil("bob is within the rate", () => placeOrder(bob, "kept"));
  const stream = await openUserStream(bob);
  const socket = await openSocket(bob, "/ws-fapi/v1");
  await callSocket(socket, "session.logon", { apiKey: bob.api_key }, bob);
  await Promise.all([once(stream, "close"), shared.removeAccount("bob")]);
  assert.equal((await bob.call("GET", "/fapi/v1/openOrders")).code, -2015);
  assert.equal((await callSocket(socket, "account.balance", {})).code, -2015);
  socket.close();
  await placeOrder(alice, "meanwhile");

  await shared.addTrader("bob", 1);
  assert.equal((await shared.connectTo("bob")).api_key, bob.api_key);
  assert.deepEqual(await listOpenNames(bob), ["kept"]);
  await placeOrder(bob, "returned");
});

it("goes on beside bad key files, duplicates and a damaged journal", async () => {
  await writeFile(shared.getKeyPath("garbage"), "no key", { mode: 0o600 });
  await shared.addTrader("twin", 0);
  await mkdir(shared.getDataPath("copy"));
  await cp(shared.getDataPath("alice", "credentials.toml"), shared.getDataPath("copy", "credentials.toml"), {
    dereference: true,
  });
  await shared.addTrader("copy", 2);
  await mkdir(shared.getDataPath("damaged", "journal"), { recursive: true });
  await writeFile(shared.getDataPath("damaged", "journal/wrapped-key"), "00");
  await shared.addTrader("damaged", 3);
  for (const pattern of [/garbage: /, /twin: .*same account/, /copy: .*another account/, /damaged: .*wrapped-key/])
    await shared.waitForLog(pattern);
  assert.equal((await (await shared.readAccount("twin")).call("GET", "/fapi/v1/openOrders")).code, -2015);
  assert.match((await (await shared.readAccount("damaged")).call("GET", "/fapi/v1/openOrders")).msg, /wrapped-key/);
  assert.deepEqual(await listOpenNames(alice), ["private", "meanwhile"]);
  await Promise.all(["garbage", "twin", "copy"].map((name) => rm(shared.getKeyPath(name))));
  await shared.removeAccount("damaged");
});

it("waits for a key's authorization, and goes on after its revocation", async () => {
  const accountKeyPath = join(shared.directory, "carol-account.key");
  await runTuvalo("devnet", "trader-key", "--dir", shared.devnetDirectory, "--trader", 2, "--output", accountKeyPath);
  const [accountId] = (await runTuvalo("key", "show", "--key-file", accountKeyPath)).match(/tuvalo1\w+/);
  const created = await runTuvalo(
    "key",
    "create-trade-key",
    "--account",
    accountId,
    "--output",
    shared.getKeyPath("carol"),
  );
  const options = ["--devnet", shared.devnetDirectory, "--trader", 2, "--public-key", created.match(/[0-9a-f]{64}/)[0]];
  const carol = await shared.readAccount("carol");
  const isRefused = async () => /revoked/.test((await carol.call("GET", "/fapi/v1/openOrders")).msg);
  await waitUntil("the key is reported as unauthorized", isRefused);
  await runTuvalo("key", "authorize", ...options);
  await placeOrder(await shared.connectTo("carol"), "authorized");
  await runTuvalo("key", "revoke", ...options);
  await waitUntil("the key is reported as revoked", isRefused);
  await placeOrder(alice, "after-revocation");
});

it("adopts the data directory of a one-account gateway", async () => {
  const single = await devnet.startGateway(3);
  const order = await placeOrder(single, "moved");
  await stopProcess(single);
  await cp(join(shared.devnetDirectory, "gateway-3/data"), shared.getDataPath("dave"), {
    recursive: true,
    dereference: true,
  });
  await rename(single.key_file, shared.getKeyPath("dave"));
  const dave = await shared.connectTo("dave");
  assert.equal(dave.api_key, single.api_key);
  assert.equal((await getOrder(dave, "moved")).orderId, order.orderId);
});

it("keeps no file of an idle account open, and loses no order in a crash", async () => {
  await waitUntil("every journal is closed", async () =>
    (await shared.listOpenFiles()).every((path) => !path.includes("data/accounts")),
  );
  const order = await placeOrder(alice, "before-crash");
  await shared.stop("SIGKILL");
  await shared.start();
  [alice, bob] = await Promise.all([shared.connectTo("alice"), shared.connectTo("bob")]);
  assert.equal((await getOrder(alice, "before-crash")).orderId, order.orderId);
  assert.deepEqual(await listOpenNames(bob), ["kept", "returned"]);
  assert.equal(await shared.stop(), 0);
});
