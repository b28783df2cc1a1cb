// The encoding of an account update with and without a fill number.
import assert from "node:assert/strict";
import { test } from "node:test";

import { decode, encode } from "../dist/codec.js";
import { AccountUpdate } from "../dist/schema/trading.js";

/** @param {number} kind @param {number[]} suffix */
const encodeUpdate = (kind, suffix = []) =>
  Uint8Array.of(...new Uint8Array(24), kind, ...new Uint8Array(60), ...suffix);

test("only an update of kind 2 has a fill number", () => {
  for (const [bytes, expected] of [
    [encodeUpdate(0), [false, undefined]],
    [encodeUpdate(1), [true, undefined]],
    [encodeUpdate(2, [7, 0, 0, 0, 0, 0, 0, 0]), [true, 7n]],
  ]) {
    const update = decode(AccountUpdate, bytes);
    assert.deepEqual([update.isRegistered, update.firstFillNumber], expected);
    assert.deepEqual(encode(AccountUpdate, update), bytes);
  }
  assert.throws(() => decode(AccountUpdate, encodeUpdate(2, [...new Uint8Array(8)])), /firstFillNumber is zero/);
  assert.throws(() => decode(AccountUpdate, encodeUpdate(3)), /expected an index below 3/);
});
