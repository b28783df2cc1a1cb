// What ccxt cannot send: bad input, other origins and the ACK response type.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, it } from "node:test";

import { runTuvalo, tuvaloProgram, waitUntil } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";
import { GatewayDevnet } from "./gateway_devnet.js";

const ORDER = { symbol: "BTCUSDC", side: "BUY", type: "LIMIT", quantity: "0.01", price: "99000" };
let devnet, gateway;

function placeOrder(changes, options) {
  return gateway.call("POST", "/fapi/v1/order", { ...ORDER, ...changes }, options);
}

async function refuseBadParameters() {
  const cases = [
    [{ price: "99000.15" }, -1111, /tick 0\.1/],
    [{ quantity: "0.0105" }, -1111, /lot 0\.001/],
    [{ price: "1e5" }, -1111, /not a decimal/],
    [{ quantity: "9".repeat(30) }, -1111, /too large/],
    [{ quantity: "-1" }, -4003, /above zero/],
    [{ price: "" }, -1102, /'price'/],
    [{ symbol: "NOPE" }, -1121, /symbol/],
    [{ side: "UP" }, -1130, /BUY SELL/],
    [{ timeInForce: "DAY" }, -1130, /timeInForce/],
    [{ timeInForce: "GTD" }, -1102, /goodTillDate/],
    [{ goodTillDate: "1" }, -1130, /needs the timeInForce GTD/],
    [{ oraclePegOffset: "-0.15" }, -1111, /tick 0\.1/],
    [{ type: "MARKET" }, -1130, /no 'price'/],
    [{ stopPrice: "1" }, -1130, /no 'stopPrice'/],
    [{ positionSide: "LONG" }, -4061, /hedge/],
    [{ selfTradePreventionMode: "NONE" }, -1130, /selfTradePreventionMode.*EXPIRE_MAKER/],
    [{ type: "STOP", stopPrice: "101000", workingType: "CONTRACT_PRICE" }, -1130, /workingType.*MARK_PRICE/],
    [{ type: "STOP", stopPrice: "101000", priceProtect: "true" }, -1020, /priceProtect/],
    [{ closePosition: "true" }, -1130, /closePosition needs/],
    [{ callbackRate: "1" }, -1130, /no 'callbackRate'/],
    [{ type: "TRAILING_STOP_MARKET", price: "", callbackRate: "0.15" }, -1130, /steps of 0\.1/],
    [{ icebergQty: "1" }, -1020, /icebergQty/],
    [{ newClientOrderId: "<b>=1+1" }, -4015, /letters/],
    [{ Price: "1" }, -1101, /twice/],
    [{ recvWindow: "60001" }, -1130, /recvWindow/],
    [{ timestamp: Date.now() + 3_600_000 }, -1021, /recvWindow/],
  ];
  for (const [changes, code, message] of cases) {
    const error = await placeOrder(changes);
    assert.equal(error.code, code, JSON.stringify([changes, error]));
    assert.match(error.msg, message);
  }
  for (const batchOrders of ["{", "[]", "{}"]) {
    assert.equal((await gateway.call("POST", "/fapi/v1/batchOrders", { batchOrders })).code, -1130);
  }
  assert.equal((await gateway.send("GET", "/fapi/v9/nothing")).status, 404);
  assert.deepEqual(await gateway.call("GET", "/tuvalo/v1/orders"), []);
}

async function refuseOtherOrigins() {
  for (const headers of [{ Host: "rebound.invalid" }, { Origin: "http://page.invalid" }, { Origin: "null" }]) {
    assert.equal((await placeOrder({}, { headers })).code, -2015);
    assert.equal((await gateway.send("GET", "/fapi/v1/time", { headers })).status, 401);
  }
  assert.equal((await gateway.send("GET", "/fapi/v1/time", { headers: { Origin: gateway.url } })).status, 200);
  assert.equal(
    (await gateway.send("POST", "/fapi/v1/listenKey", { headers: { "X-MBX-APIKEY": "" } })).body.code,
    -2015,
  );
  assert.equal((await gateway.send("GET", "/private/ws?listenKey=wrong")).body.code, -1125);
  assert.equal((await gateway.send("GET", `/fapi/v3/account?timestamp=${Date.now()}`)).body.code, -1022);
  assert.deepEqual(await gateway.call("GET", "/tuvalo/v1/orders"), []);
}

async function acceptSplitParameters() {
  const query = "symbol=btcusdc&side=buy&type=limit";
  const body = `quantity=0.010&price=99000.10&timestamp=${Date.now()}&recvWindow=60000`;
  const signed = await gateway.send("POST", `/fapi/v1/order?${query}`, {
    body: `${body}&signature=${gateway.sign(query + body)}`,
  });
  assert.equal(signed.body.price, "99000.1");

  const batchOrders = JSON.stringify([{ ...ORDER, price: 98000.3, quantity: 0.011 }, 7]);
  const [order, error] = await gateway.call("POST", "/fapi/v1/batchOrders", { batchOrders });
  assert.deepEqual([order.price, order.origQty, error.code], ["98000.3", "0.011", -1100]);
}

async function answerAtEachStage() {
  const acknowledged = await placeOrder({ newOrderRespType: "ACK", price: "200000" });
  assert.deepEqual([acknowledged.status, acknowledged.stage, acknowledged.savedTimeUs], ["NEW", "preconfirmed", null]);
  const refused = await gateway.call("GET", "/fapi/v1/order", { orderId: acknowledged.orderId });
  assert.deepEqual([refused.status, refused.stage, refused.reason], ["REJECTED", "saved", "outside_price_band"]);

  const sequenced = await placeOrder({ newOrderRespType: "SEQUENCED" });
  assert.ok(sequenced.orderId > acknowledged.orderId && sequenced.preconfirmedTimeUs > sequenced.submitTimeUs);

  const saved = await placeOrder({ newOrderRespType: "RESULT" });
  assert.ok(saved.submitTimeUs < saved.preconfirmedTimeUs && saved.preconfirmedTimeUs < saved.savedTimeUs);
  assert.deepEqual(await gateway.call("GET", "/tuvalo/v1/orders", { limit: 1 }), [saved]);
}

async function runGateway(context, configFile) {
  const child = spawn(tuvaloProgram, ["gateway", "--config", configFile]);
  context.after(() => child.kill());
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (chunk) => (output += chunk));
  const [, address] = await waitUntil("the gateway listens", () => output.match(/listens on (\S+)/));
  return { child, address };
}

async function startWithoutFirstSeed(context) {
  const configFile = join(devnet.devnet.scratchDirectory, "seeds.toml");
  const { chain_id: chainId } = await devnet.devnet.readNodes();
  const [down, up] = devnet.validators.map((validator) => validator.client_address);
  devnet.signalValidators("SIGKILL", 1);
  const config = `chain_id = "${chainId}"\nkey_file = "${gateway.key_file}"\ndata_directory = "seeds"\n`;
  // The second start knows the validators from the first.
  for (const seeds of [`seeds = [{ address = "${down}" }, { address = "${up}" }]`, `seed = "${down}"`]) {
    await writeFile(configFile, `${config}listen = "127.0.0.1:0"\n${seeds}\n`);
    const { child } = await runGateway(context, configFile);
    child.kill();
    assert.deepEqual(await once(child, "exit"), [0, null]);
  }
}

async function tradeUntilRevoked(context) {
  const directory = devnet.devnet.scratchDirectory;
  const [tradeKeyFile, configFile] = [join(directory, "trade.key"), join(directory, "gateway.toml")];
  const { chain_id: chainId } = await devnet.devnet.readNodes();
  const seed = devnet.validators[0].client_address;
  const showKey = async (file) =>
    (await runTuvalo("key", "show", "--key-file", file)).match(/tuvalo1\w+|[0-9a-f]{64}/g);
  const [account] = await showKey(gateway.key_file);
  await runTuvalo("key", "create-trade-key", "--account", account, "--output", tradeKeyFile);
  const publicKey = (await showKey(tradeKeyFile)).find((text) => text.length === 64);
  const keyOptions = [
    "--key-file",
    gateway.key_file,
    "--chain-id",
    chainId,
    "--validator",
    seed,
    "--public-key",
    publicKey,
  ];
  const config = `chain_id = "${chainId}"\nseed = "${seed}"\nkey_file = "trade.key"\ndata_directory = "data"\n`;
  await writeFile(configFile, `${config}listen = "127.0.0.1:0"\n`);
  await assert.rejects(runTuvalo("gateway", "--config", configFile), /never authorized/);

  await runTuvalo("key", "authorize", ...keyOptions);
  const { child, address } = await runGateway(context, configFile);
  const [apiKey, apiSecret] = (await readFile(join(directory, "data/credentials.toml"), "utf8")).match(/[0-9a-f]{64}/g);
  const bot = new Gateway({ url: `http://${address}`, api_key: apiKey, api_secret: apiSecret });
  const placeWithBot = () => bot.call("POST", "/fapi/v1/order", { ...ORDER, newOrderRespType: "RESULT" });
  const { orderId, chainOrderId } = await placeWithBot();
  const findOrder = async () => (await gateway.call("GET", "/fapi/v1/order", { orderId: chainOrderId })).clientOrderId;
  assert.equal(await waitUntil("the account's other gateway shows the order", findOrder), `external_${chainOrderId}`);
  assert.equal(
    (await bot.call("GET", "/fapi/v1/openOrders")).length,
    (await gateway.call("GET", "/fapi/v1/openOrders")).length,
  );

  await runTuvalo("key", "revoke", ...keyOptions);
  // An order that leaves before the gateway learns of the revocation has an outcome that it can no longer read.
  const { code } = await waitUntil("the outcome is known", async () => {
    const reply = await placeWithBot();
    return reply.code !== -1007 && reply;
  });
  assert.equal(code, -2015);

  // The journal and the credentials outlive the key.
  child.kill();
  await once(child, "exit");
  const nextConfig = `${config.replace("trade.key", gateway.key_file)}listen = "127.0.0.1:0"\n`;
  await writeFile(configFile, nextConfig);
  await assert.rejects(runTuvalo("gateway", "--config", configFile), /set previous_key_file/);
  await writeFile(configFile, `${nextConfig}previous_key_file = "trade.key"\n`);
  bot.url = `http://${(await runGateway(context, configFile)).address}`;
  assert.ok((await bot.call("GET", "/fapi/v1/order", { orderId })).submitTimeUs > 0);
}

async function reportHalt() {
  devnet.signalValidators("SIGSTOP", 2);
  const unknown = await placeOrder({ newOrderRespType: "RESULT", newClientOrderId: "halted" });
  await gateway.waitForState("stalled");
  const refused = await placeOrder({});
  devnet.signalValidators("SIGCONT", 2);
  assert.equal(unknown.code, -1007);
  assert.match(unknown.msg, /height is \d+, with age \d+ ms/);
  assert.equal(refused.code, -1001);
  assert.match(refused.msg, /stalled at height \d+.*Nothing was sent/);

  await gateway.waitForState("live");
  const order = await gateway.call("GET", "/fapi/v1/order", { origClientOrderId: "halted" });
  assert.ok(["saved", "dropped"].includes(order.stage), JSON.stringify(order));
}

describe("raw HTTP", () => {
  before(async () => {
    devnet = await GatewayDevnet.start();
    gateway = await devnet.startGateway(0);
  });
  after(() => devnet?.stop());
  it("refuses bad parameters by name, and sends nothing", refuseBadParameters);
  it("refuses other host names, other origins and missing credentials", refuseOtherOrigins);
  it("takes parameters split over query and body, in any letter case, and JSON numbers", acceptSplitParameters);
  it("answers ACK at the pre-confirmation and RESULT at finality", answerAtEachStage);
  it("starts from a chain id and a trade-only key, and trades until the key is revoked", tradeUntilRevoked);
  it("Hyperliquid API: reports an order cut off after submission as unknown, then gives one outcome", reportHalt);
  it("starts while a seed is down", startWithoutFirstSeed);
});
