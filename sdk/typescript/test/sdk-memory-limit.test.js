// A message's decoded form is bounded before anything in it is verified.
import assert from "node:assert/strict";
import { test } from "node:test";

import { compact, decode, encode, list, u32 } from "../dist/codec.js";
import { TradingEvent } from "../dist/schema/trading.js";

const Events = compact(list(TradingEvent));

function encodeEvents(event, count) {
  const bytes = encode(Events, [event]).subarray(1);
  return Buffer.concat([encode(compact(u32), count), Buffer.alloc(count * bytes.length, bytes)]);
}

test("a frame of 33 million short events is refused before they are decoded", () => {
  assert.throws(() => decode(Events, encodeEvents({ kind: "deposit", amount: 0n }, 33_000_000)), /memory limit/);
});

test("an update that cancels a million orders is decoded", () => {
  const event = { kind: "orderCancelled", clientOrderId: 1n, market: 0, reason: "requested", remainingSize: 1n };
  assert.equal(decode(Events, encodeEvents(event, 1_000_000)).length, 1_000_000);
});
