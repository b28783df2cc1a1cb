// An operator's mistakes and a stranger's connections neither give an API key another account nor stop an account.
import assert from "node:assert/strict";
import { cp, mkdir, readFile, rm, symlink, utimes, writeFile } from "node:fs/promises";
import net from "node:net";
import { join } from "node:path";
import { after, before, it } from "node:test";

import { runTuvaloToExit, waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { getOrder, openSocket, openUserStream, placeOrder } from "./order_testing.js";
import { SharedGateway } from "./shared_gateway.js";

let devnet, shared;

const getAccountId = async (account) => (await account.call("GET", "/tuvalo/v1/account")).accountId;
const touchKey = (name) => utimes(shared.getKeyPath(name), new Date(), new Date());

async function restartGateway(options) {
  assert.equal(await shared.stop(), 0);
  await shared.start(options);
}

/** Writes the API key and secret without an `account`, as a person or a one-account gateway does. */
async function writeCredentials(name, { api_key: apiKey, api_secret: apiSecret }) {
  await mkdir(shared.getDataPath(name), { recursive: true });
  const text = `api_key = "${apiKey}"\napi_secret = "${apiSecret}"\n`;
  await writeFile(shared.getDataPath(name, "credentials.toml"), text, { mode: 0o600 });
}

before(async () => {
  devnet = await GatewayDevnet.start();
  shared = await SharedGateway.create(devnet.devnet);
  await shared.addTrader("zoe", 0);
  await shared.start();
});

after(async () => {
  await shared?.stop();
  await devnet?.stop();
});

it("refuses the same duplicates after a restart or a reload (G48)", async () => {
  const zoe = await shared.connectTo("zoe");
  const accountId = await getAccountId(zoe);
  await cp(shared.getDataPath("zoe"), shared.getDataPath("copy"), { recursive: true, dereference: true });
  for (const name of ["backup", "copy"]) await cp(shared.getKeyPath("zoe"), shared.getKeyPath(name));
  await writeCredentials("same-key", { ...zoe, api_secret: "s".repeat(32) });
  await writeCredentials("same-secret", { ...zoe, api_key: "k".repeat(32) });
  await Promise.all([shared.addTrader("same-key", 1), shared.addTrader("same-secret", 2)]);
  const fieldsByName = { backup: "account", copy: "account", "same-key": "api_key", "same-secret": "api_secret" };
  const checkRefusals = async () => {
    for (const [name, field] of Object.entries(fieldsByName))
      await shared.waitForLog(new RegExp(`${name}: zoe.key has the same ${field}`));
    assert.equal(await getAccountId(await shared.connectTo("zoe")), accountId);
  };
  await checkRefusals();
  for (let index = 0; index < 3; ++index) {
    await restartGateway();
    await checkRefusals();
  }
  shared.log = "";
  await Promise.all(["zoe", ...Object.keys(fieldsByName)].map(touchKey));
  await shared.waitForLog(/zoe is closed/);
  await checkRefusals();
  await Promise.all(Object.keys(fieldsByName).map((name) => rm(shared.getKeyPath(name))));
});

it("does not pass a name's credentials to another account (G49)", async () => {
  await shared.addTrader("reused", 1);
  const first = await shared.connectTo("reused");
  await shared.removeAccount("reused");
  await rm(shared.getDataPath("reused", "journal"), { recursive: true });
  await shared.addTrader("reused", 2);
  await shared.waitForLog(/reused: the credentials in .* belong to another account/);
  assert.equal((await first.call("GET", "/tuvalo/v1/account")).code, -2015);

  await rm(shared.getDataPath("reused"), { recursive: true });
  await touchKey("reused");
  assert.notEqual((await shared.connectTo("reused")).api_key, first.api_key);
  await shared.removeAccount("reused");
});

it("records no account in the credentials of a journal that the key file does not open", async () => {
  await shared.addTrader("moved", 1);
  const credentials = await shared.connectTo("moved");
  await shared.removeAccount("moved");
  await writeCredentials("moved", credentials);
  await shared.addTrader("moved", 2);
  await shared.waitForLog(/moved: .*NAME.previous-key/);
  assert.doesNotMatch(await readFile(shared.getDataPath("moved", "credentials.toml"), "utf8"), /account/);
  await shared.removeAccount("moved");
  await shared.addTrader("moved", 1);
  assert.equal((await shared.connectTo("moved")).api_key, credentials.api_key);
});

it("keeps a one-account gateway out of a journal that it is writing (G50)", async () => {
  const path = join(shared.directory, "single.toml");
  const settings = 'genesis_file = "../genesis.toml"\nkey_file = "keys/zoe.key"\nlisten = "127.0.0.1:0"\n';
  await writeFile(path, `${settings}data_directory = "data/accounts/zoe"\n`);
  const zoe = await shared.connectTo("zoe");
  const lockPath = shared.getDataPath("zoe", "journal/lock");
  // The pause keeps the journal from becoming idle.
  let orderCount = 0;
  await waitUntil("the gateway is paused with the journal locked", async () => {
    await placeOrder(zoe, `busy-${++orderCount}`);
    shared.process.kill("SIGSTOP");
    const isLocked = (await shared.listOpenFiles()).includes(lockPath);
    if (!isLocked) shared.process.kill("SIGCONT");
    return isLocked;
  });
  const { errors } = await runTuvaloToExit(["gateway", "--config", path]);
  shared.process.kill("SIGCONT");
  assert.match(errors, new RegExp(`in use by process ${shared.process.pid}`));
  await placeOrder(zoe, "after-refusal");
});

it("names the key files that it ignores (G53)", async () => {
  const getPath = (name) => join(shared.directory, "keys", name);
  for (const name of ["upper.KEY", "notepad.key.txt"]) await cp(shared.getKeyPath("zoe"), getPath(name));
  await symlink("missing", getPath("dangling.key"));
  for (const name of ["upper.KEY", "notepad.key.txt", "dangling.key"]) await shared.waitForLog(`${name} is ignored`);
});

it("keeps an account's WebSockets while other clients fill the table of them", async () => {
  const openFileLimit = 512;
  await restartGateway({ openFileLimit });
  const zoe = await shared.connectTo("zoe");
  const session = await openSocket(zoe, "/ws-fapi/v1");
  const callSession = async (id) => {
    session.send(JSON.stringify({ id, method: "userDataStream.start", params: { apiKey: zoe.api_key } }));
    assert.equal((await waitUntil("the session answers", () => session.messages[id])).status, 200);
  };
  await callSession(0);
  const sockets = [await openUserStream(zoe)];
  for (let count = 0; count < openFileLimit; ++count)
    sockets.push(await openSocket(zoe, count % 2 ? "/ws" : "/ws-fapi/v1"));
  await waitUntil("the oldest socket without an account is closed", () => sockets[1].readyState === session.CLOSED);
  sockets.push(await openUserStream(zoe));
  await callSession(1);
  assert.deepEqual([sockets[0].readyState, sockets.at(-1).readyState], [session.OPEN, session.OPEN]);
  for (const socket of [session, ...sockets]) socket.terminate();
});

it("keeps open files for the journals in a flood of connections (G51)", async () => {
  const openFileLimit = 512;
  await restartGateway({ openFileLimit });
  const zoe = await shared.connectTo("zoe");
  const stream = await openUserStream(zoe);
  await waitUntil("every journal is closed", async () =>
    (await shared.listOpenFiles()).every((path) => !path.includes("data/accounts")),
  );
  const connect = () =>
    net
      .connect(new URL(shared.url).port, "127.0.0.1")
      .on("error", () => {})
      .resume();
  const sockets = Array.from({ length: openFileLimit }, connect);
  await waitUntil("the excess is closed", () => sockets.filter((socket) => socket.closed).length > openFileLimit / 2);
  await devnet.runTerminal(0, "order place buy 0.01 BTCUSDC --price 98000");
  await waitUntil("the order's event arrives", () => stream.messages.length > 0);
  for (const socket of sockets) socket.destroy();
  stream.close();
  assert.equal((await getOrder(zoe, stream.messages[0].o.c)).status, "NEW");
});
