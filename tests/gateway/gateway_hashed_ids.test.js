// Once the chain has forgotten a hashed id, it accepts unknown ones only from a gateway, which keeps its own record.
import assert from "node:assert/strict";
import { test } from "node:test";

import {
  connectTrader,
  expiryBlocks,
  makeOrder,
  readKeys,
  submitUntilSaved,
  timeoutMs,
} from "../../sdk/typescript/test/support.js";
import { waitUntil } from "../harness/devnet.js";
import { GatewayDevnet } from "./gateway_devnet.js";
import { placeOrder } from "./order_testing.js";

const FIRST_ID = 2n ** 62n + 1000n;

test("no SDK or terminal order executes again after the chain has forgotten its hashed id", async (context) => {
  const devnet = await GatewayDevnet.start();
  context.after(() => devnet.stop());
  const gateway = await devnet.startGateway(0);
  await placeOrder(gateway, "earlier");
  const trader = await connectTrader(context, devnet.devnet, await readKeys(devnet.devnet, 0));
  // Less collateral backs fewer ids.
  const amount = (await trader.readAccount()).withdrawable - 500_000_000n;
  const destination = new Uint8Array(32).fill(1, 12);
  await submitUntilSaved(() => trader.submitOperation({ kind: "withdraw", amount, destination }));
  const order = await makeOrder(trader, "buy", { timeInForce: "ioc" });
  const sendOrder = (clientOrderId) => trader.placeOrder({ ...order, clientOrderId }, { expiryBlocks });
  const sendFirstOrder = () => submitUntilSaved(() => sendOrder(FIRST_ID));
  assert.equal((await sendFirstOrder()).refusal, undefined);

  let lastId = FIRST_ID;
  await waitUntil("the chain has forgotten the first id", async () => {
    await Promise.all(Array.from({ length: 500 }, () => sendOrder((lastId += 1000n)).waitUntilFinal(timeoutMs)));
    return (await trader.readAccountWithUsedIds()).usedIdRuns.every(({ first }) => first !== FIRST_ID);
  });
  assert.equal((await sendFirstOrder()).refusal, "client_order_id_too_old");
  await assert.rejects(
    devnet.runTerminal(0, `order place buy 0.01 BTCUSDC --price 99000 --id ${FIRST_ID}`),
    /client_order_id_too_old/,
  );
  assert.equal((await placeOrder(gateway, "later")).status, "NEW");
});
