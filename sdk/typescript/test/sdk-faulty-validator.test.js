// The client's own validator lies about the account, or withholds its updates.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { connectTrader, expiryBlocks, interceptMessages, makeOrder, readKeys, submitUntilSaved } from "./support.js";

let devnet;
let keys;
let addresses;

before(async () => {
  devnet = await Devnet.start("--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none");
  keys = await readKeys(devnet, 0);
  addresses = (await devnet.readNodes()).validators.map((validator) => validator.client_address);
});
after(() => devnet.stop());

const forgeries = {
  balance: (result) => ({ ...result, view: { ...result.view, balance: 1n } }),
  height: (result) => Object.assign(result.proofs.at(-1).certificate.header, { height: 2n ** 40n }) && result,
  unknown_account: () => ({ kind: "failure", reason: "unknown_account" }),
};
for (const [name, forgeResult] of Object.entries(forgeries)) {
  test(`K13: a forged ${name} is not returned while another validator is silent`, async (context) => {
    const { balance } = await (await connectTrader(context, devnet, keys)).readAccount();
    const openTransport = interceptMessages((message, address) => {
      if (address === addresses[1]) return undefined;
      if (address !== addresses[0] || message.result?.kind !== "success") return message;
      return { ...message, result: forgeResult(message.result) };
    });
    const trader = await connectTrader(context, devnet, keys, { openTransport, preferredValidator: 0 });
    for (const snapshot of [await trader.readAccountWithUsedIds(), await trader.readAccountSummary()]) {
      assert.equal(snapshot.balance, balance);
      assert.ok(snapshot.height < 2n ** 40n);
    }
  });
}

test("K13: a read needs no second validator's answer", async (context) => {
  const openTransport = interceptMessages((message, address) =>
    message.kind === "accountReply" && address !== addresses[2] ? undefined : message,
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  for (let count = 0; count < 5; ++count) assert.ok((await trader.readAccountWithUsedIds()).balance > 0n);
});

for (const withheldKinds of [["provenUpdates"], ["provenUpdates", "provenHeartbeats"]]) {
  test(`K13: an idle trader gets an update without any ${withheldKinds.join(" or ")}`, async (context) => {
    const openTransport = interceptMessages((message, address) => {
      if (withheldKinds.includes(message.kind)) return undefined;
      if (address !== addresses[0]) return message;
      if (message.kind === "dropReply") return undefined;
      return message.kind === "updatesReply" ? { ...message, blocks: [] } : message;
    });
    const idle = await connectTrader(context, devnet, keys, { openTransport, preferredValidator: 0 });
    const sender = await connectTrader(context, devnet, keys);
    const order = await makeOrder(sender, "buy", { timeInForce: "ioc" });
    const { height } = await submitUntilSaved(() => sender.placeOrder(order, expiryBlocks));
    await waitUntil("the withheld update is delivered", () => idle.updates.some((update) => update.height === height));
  });
}

test("C34: a trader leaves a validator that gives high ages for new blocks", async (context) => {
  const openTransport = interceptMessages((message, address) =>
    message.kind === "status" && address !== addresses[3] ? { ...message, state: "stalled", ageMs: 60_000n } : message,
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport, preferredValidator: 0 });
  await waitUntil("the trader is live at validator 3", () => {
    const { state, validator } = trader.getStatus();
    return state === "live" && validator === 3;
  });
});
