// The SDK keeps no record of hashed client order ids, so no stream id of its own may say that it does.
import assert from "node:assert/strict";
import { test } from "node:test";

import { ActionStream } from "../dist/action-stream.js";

test("the highest random bits give a stream id below the reserved range", (context) => {
  const { mock } = context.mock.method(globalThis.crypto, "getRandomValues", (bytes) => bytes.fill(0xff));
  assert.ok(new ActionStream().takePosition(false).id < 0xffff_ff00_0000_0000n);
  assert.equal(mock.callCount(), 1);
});
