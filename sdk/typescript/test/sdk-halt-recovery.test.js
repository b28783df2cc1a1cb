// A session's timeout for a status in the seconds after a halt, on a simulated clock and link.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Session } from "../dist/session.js";

const tickMs = 10;

/** Returns for how long a validator may be silent `delayMs` after a halt, while an order awaits its outcome. */
function measureStatusTimeoutMs(context, { delayMs, isDirect = false }) {
  let nowMs = 1_000_000;
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(Date, "now", () => nowMs);
  const verifier = { genesis: { blockIntervalMs: 50 }, verifyCertificate() {} };
  const session = new Session(
    { verifier },
    {
      onMessage() {},
      onTick() {},
      probeLeaders() {},
      hasUnresolvedOrders: () => true,
      isWitnessSending: () => false,
      usesDirectPath: () => isDirect,
      getOldestUnconfirmedTimeMs: () => undefined,
    },
  );
  let requestTimeMs, closeCause;
  const link = {
    replyDelayMs: 0,
    sendMessage: () => (requestTimeMs = nowMs),
    close: (cause) => (closeCause ??= cause),
  };
  Object.assign(session, { link, isSynchronized: true });

  let height = 1n;
  const sendStatus = (fields) => {
    const certificate = { header: { height, timeMs: BigInt(nowMs) } };
    const status = { kind: "status", epoch: 1, height, certificate, state: "live", ageMs: 0n, isQuorumLost: false };
    session.handleMessage(link, { ...status, ...fields });
  };
  // The client has just moved, and the new validator has lost its quorum too.
  sendStatus({});
  session.moveTimeMs = ++nowMs;
  sendStatus({ state: "stalled", ageMs: 5000n, isQuorumLost: true });
  assert.ok(session.isHalted);
  for (const endTimeMs = nowMs + delayMs; nowMs < endTimeMs; nowMs += 50) {
    ++height;
    sendStatus({});
  }
  assert.ok(!session.isHalted && closeCause === undefined);

  while (closeCause === undefined) {
    nowMs += tickMs;
    session.handleTick();
    session.onLeaderReply(1);
  }
  assert.match(closeCause.message, /no status within/);
  return nowMs - requestTimeMs;
}

test("C69: a light client waits 500 ms for a status just after a halt", (context) => {
  assert.equal(measureStatusTimeoutMs(context, { delayMs: 2000 }), 500 + tickMs);
});

test("C69: it waits 60 ms again after 12 s", (context) => {
  assert.equal(measureStatusTimeoutMs(context, { delayMs: 12_100 }), 60 + tickMs);
});

test("C69: a direct client keeps the short timeout", (context) => {
  assert.equal(measureStatusTimeoutMs(context, { delayMs: 2000, isDirect: true }), 60 + tickMs);
});
