// A new gateway of a busy account, whose validators are unreachable but for one, or all distant.
import assert from "node:assert/strict";
import { once } from "node:events";
import net from "node:net";
import { test } from "node:test";

import { allocateClientOrderId, connectTrader, makeOrder, readKeys } from "../../sdk/typescript/test/support.js";
import { Devnet, waitUntil } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";

const HIDDEN_HOST = "127.0.0.2";
const REPLY_DELAY_MS = 250;

async function startDelayingRelay(context, port) {
  const server = net.createServer({ noDelay: true }, (inbound) => {
    const outbound = net.connect({ host: HIDDEN_HOST, port, noDelay: true });
    inbound.on("error", () => {}).on("close", () => outbound.destroy());
    outbound.on("error", () => {}).on("close", () => inbound.destroy());
    inbound.pipe(outbound).on("data", (data) => setTimeout(() => inbound.write(data), REPLY_DELAY_MS));
  });
  await once(server.listen(port, "127.0.0.1"), "listening");
  context.after(() => server.close());
}

test("K13: a new gateway loads a busy account from one validator, and from distant ones", async (context) => {
  const devnet = await Devnet.start("--traders", 2, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  context.after(() => devnet.stop());
  const { validators } = await devnet.readNodes();
  const getPort = ({ client_address: address }) => Number(address.split(":")[1]);
  const hideValidator = async (validator) => {
    await devnet.runCommand("down", "--validator", validator.index);
    await devnet.runCommand(
      "start",
      "--validator",
      validator.index,
      "--set",
      `listen.client=${HIDDEN_HOST}:${getPort(validator)}`,
    );
  };
  // Until the account is loaded the answer is -1001, and never a list without the order.
  const checkNewGateway = async (traderIndex) => {
    const trader = await connectTrader(context, devnet, await readKeys(devnet, traderIndex), { promisePath: "light" });
    const restingOrder = await makeOrder(trader, "buy");
    await trader.placeOrder(restingOrder).waitUntilFinal();
    const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
    const timer = setInterval(() => trader.placeOrder({ ...order, clientOrderId: allocateClientOrderId() }), 20);
    try {
      const gateway = new Gateway(JSON.parse(await devnet.runCommand("gateway", "--trader", traderIndex)));
      const orders = await waitUntil("the account is loaded", async () => {
        const reply = await gateway.call("GET", "/fapi/v1/openOrders");
        return reply.code !== -1001 && reply;
      });
      assert.deepEqual(
        orders.map(({ chainOrderId }) => chainOrderId),
        [String(restingOrder.clientOrderId)],
      );
    } finally {
      clearInterval(timer);
    }
  };

  for (const validator of validators.slice(1)) await hideValidator(validator);
  await checkNewGateway(0);
  await hideValidator(validators[0]);
  for (const validator of validators) await startDelayingRelay(context, getPort(validator));
  await checkNewGateway(1);
});
