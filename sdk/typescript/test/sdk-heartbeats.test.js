// One validator proves an account, the markets, a drop, and that it withholds no update.
import assert from "node:assert/strict";
import { once } from "node:events";
import { after, before, test } from "node:test";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import {
  connectTrader,
  expiryBlocks,
  interceptMessages,
  isSubmitFrame,
  makeOrder,
  readKeys,
  submitUntilSaved,
  timeoutMs,
} from "./support.js";

let devnet;
let keys;
let addresses;

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", 2, "--observers", 0, "--proof-profile", "none");
  keys = await readKeys(devnet, 0);
  addresses = (await devnet.readNodes()).validators.map((validator) => validator.client_address);
});
after(() => devnet.stop());

/** Connects to validator 0, and passes its messages to `alterMessage`. */
function connectThrough(context, alterMessage, signer = keys) {
  const openTransport = interceptMessages((message, address) =>
    address === addresses[0] ? alterMessage(message) : message,
  );
  return connectTrader(context, devnet, signer, { openTransport, preferredValidator: 0, promisePath: "light" });
}

/**
 * A loaded machine can make a trader leave validator 0 before the fault shows. So this connects new traders until one
 * has failed with `cause`. `run` gets each trader, and checks that it returns nothing wrong.
 */
function waitForFailure(context, cause, makeAlterMessage, run) {
  return waitUntil(`a trader has reported ${cause}`, async () => {
    const trader = await connectThrough(context, makeAlterMessage());
    await run(trader);
    await waitUntil("the trader has left validator 0", () => (trader.getStatus().validator ?? 0) !== 0);
    trader.close();
    return trader.failures.some((error) => cause.test(error.message));
  });
}

async function makeUpdate(context) {
  const sender = await connectTrader(context, devnet, keys);
  const order = await makeOrder(sender, "buy", { timeInForce: "ioc" });
  return (await submitUntilSaved(() => sender.placeOrder(order, expiryBlocks))).height;
}

async function waitForUpdate(context, trader) {
  const height = await makeUpdate(context);
  await waitUntil("the withheld update is delivered", () => trader.updates.some((update) => update.height === height));
}

test("reads and a drop need no validator's unproven word", async (context) => {
  const unprovenKinds = ["dropReply"];
  const openTransport = interceptMessages(
    (message) => (unprovenKinds.includes(message.kind) ? undefined : message),
    (frame) => !isSubmitFrame(frame),
  );
  const trader = await connectTrader(context, devnet, keys, { openTransport, promisePath: "light" });
  assert.ok((await trader.readAccount()).balance > 0n);
  assert.ok((await trader.readAccountSummary()).balance > 0n);
  const order = await makeOrder(trader, "buy");
  assert.equal((await trader.placeOrder(order).waitUntilFinal(120_000)).state, "dropped");
});

test("a validator that withholds an update and the heartbeats is left", async (context) => {
  let isWithholding;
  const makeAlterMessage = () => {
    isWithholding = false;
    return (message) => {
      if (message.kind === "provenUpdates" || (message.kind === "provenHeartbeats" && isWithholding)) return undefined;
      return message.kind === "updatesReply" ? { ...message, blocks: [] } : message;
    };
  };
  await waitForFailure(context, /withheld a heartbeat/, makeAlterMessage, async (trader) => {
    const { deliveredHeight } = trader.getStatus();
    await waitUntil("a heartbeat has come", () => trader.getStatus().deliveredHeight > deliveredHeight);
    isWithholding = true;
    await waitForUpdate(context, trader);
  });
});

test("a heartbeat that hides an update is rejected", async (context) => {
  const alterMessage = (message) => {
    if (message.kind === "provenHeartbeats") message.heartbeats[0].updateHeight = 1n;
    return message.kind === "provenUpdates" ? undefined : message;
  };
  await waitForFailure(
    context,
    /not under the heartbeat root/,
    () => alterMessage,
    (trader) => waitForUpdate(context, trader),
  );
});

async function recordProof(context, signer) {
  let proof;
  const openTransport = interceptMessages((message) => {
    if (message.result?.kind === "success") proof = message;
    return message;
  });
  const trader = await connectTrader(context, devnet, signer, { openTransport });
  await waitUntil("a read was proven", async () => (await trader.readAccount()) && proof !== undefined);
  return proof;
}

const forgeries = {
  "a forged balance": async () => (reply) => Object.assign(reply.result.view, { balance: 1n }) && reply,
  "a proof of another account": async (context) => {
    const proof = await recordProof(context, await readKeys(devnet, 1));
    return ({ requestId }) => ({ ...proof, requestId });
  },
  "a proof from before the latest update": async (context) => {
    const proof = await recordProof(context, keys);
    await makeUpdate(context);
    return ({ requestId }) => ({ ...proof, requestId });
  },
};
for (const [name, prepareForgery] of Object.entries(forgeries)) {
  test(`${name} is rejected`, async (context) => {
    const forgeReply = await prepareForgery(context);
    const { height, balance } = await (await connectTrader(context, devnet, keys)).readAccount();
    const alterMessage = (message) => (message.result?.kind === "success" ? forgeReply(message) : message);
    await waitForFailure(
      context,
      /does not match/,
      () => alterMessage,
      async (trader) => {
        const snapshot = await trader.readAccount();
        assert.ok(snapshot.balance === balance && snapshot.height >= height);
      },
    );
  });
}

for (const kind of ["marketsReply", "provenMarkets"]) {
  test(`a forged price in a ${kind} is rejected`, async (context) => {
    const alterMessage = (message) => {
      if (message.kind === kind) (message.markets ?? message).statuses[0].oraclePrice = 1n;
      return message;
    };
    await waitForFailure(
      context,
      /markets do not match/,
      () => alterMessage,
      async (trader) => {
        trader.subscribeToMarkets();
        const [[pushed], read] = await Promise.all([once(trader, "markets"), trader.readMarkets()]);
        for (const { markets } of [pushed, read]) assert.ok(markets[0].oraclePrice > 1n);
      },
    );
  });
}

test("each new oracle report is pushed", async (context) => {
  const trader = await connectTrader(context, devnet, keys);
  trader.subscribeToMarkets();
  const [first] = await once(trader, "markets");
  const [next] = await once(trader, "markets");
  assert.ok(next.height > first.height);
  assert.deepEqual(next.markets[1].parameters, (await trader.readMarkets()).markets[1].parameters);
});

test("C60: a validator that withholds the markets is left", async (context) => {
  const alterMessage = (message) => (message.kind === "provenMarkets" ? undefined : message);
  await waitForFailure(
    context,
    /withheld the markets/,
    () => alterMessage,
    async (trader) => {
      trader.subscribeToMarkets();
      await once(trader, "markets", { signal: AbortSignal.timeout(timeoutMs) });
    },
  );
});

test("C63: a status with the certificate of another height is rejected", async (context) => {
  const makeAlterMessage = () => {
    let isLoggedIn = false;
    return (message) => {
      isLoggedIn ||= message.kind === "provenHeartbeats";
      const isForged = isLoggedIn && message.kind === "status" && message.certificate !== undefined;
      return isForged ? { ...message, height: message.height + 1n } : message;
    };
  };
  await waitForFailure(context, /certificate of another/, makeAlterMessage, (trader) => waitForUpdate(context, trader));
});

test("C61: a first validator that never sends a heartbeat is left", async (context) => {
  const alterMessage = (message) => (message.kind === "provenHeartbeats" ? undefined : message);
  await waitForFailure(
    context,
    /withheld a heartbeat/,
    () => alterMessage,
    () => {},
  );
});

test("C63: a validator that admits its lag is left by the client's clock", async (context) => {
  const makeAlterMessage = () => {
    let lastStatus;
    let isFrozen = false;
    return (message) => {
      isFrozen ||= message.kind === "provenHeartbeats";
      if (message.kind === "status" && !isFrozen) lastStatus = message;
      if (!isFrozen) return message;
      return message.kind === "status" ? { ...lastStatus, ageMs: 1900n } : undefined;
    };
  };
  await waitForFailure(context, /no recent block|no result above/, makeAlterMessage, (trader) =>
    waitForUpdate(context, trader),
  );
});

test("C71: a false report of a lost quorum does not suspend the check for a lag", async (context) => {
  const alterMessage = (message) => (message.kind === "status" ? { ...message, isQuorumLost: true } : message);
  // A loaded machine can cause a move, or a pause in which the report counts.
  await waitUntil(
    "the lag monitor has seen the results of validator 0",
    async () => {
      const trader = await connectThrough(context, alterMessage);
      const resultTimesMs = [];
      trader.client.session.lagMonitor.onResult = (timeMs) => resultTimesMs.push(timeMs);
      const { height } = trader.getStatus();
      await waitUntil("20 blocks have passed", () => trader.getStatus().height > height + 20n);
      trader.close();
      return trader.failures.length === 0 && resultTimesMs.length > 0;
    },
    30_000,
  );
});
