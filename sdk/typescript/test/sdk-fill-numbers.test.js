// The encoding of an account update with and without a fill number.
import assert from "node:assert/strict";
import { test } from "node:test";

import { decode, encode } from "../dist/codec.js";
import { AccountUpdate } from "../dist/schema/trading.js";

/** @param {number} kind @param {number[]} suffix */
const encodeUpdate = (kind, suffix = []) =>
  Uint8Array.of(...new Uint8Array(24), kind, ...new Uint8Array(60), ...suffix);

test("of the kinds 0 to 2, only the last has a fill number", () => {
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
  assert.throws(() => decode(AccountUpdate, encodeUpdate(4)), /expected an index below 4/);
});

/** An update without lists. @param {number[]} balance @param {number[]} fillNumber */
const encodeCompactUpdate = (balance, fillNumber = [0]) =>
  Uint8Array.of(...new Uint8Array(24), 3, ...new Uint8Array(19), ...balance, 0, 0, 0, 0, ...fillNumber);

test("a compact update has the shortest variable-length integers, and no others", () => {
  const ones = Array(8).fill(0xff);
  for (const [bytes, expected] of [
    [encodeCompactUpdate([0]), [0n, undefined]],
    [encodeCompactUpdate([0x81, 1], [0xac, 2]), [-65n, 300n]],
    [encodeCompactUpdate([...ones.slice(2), 0x7f], [...Array(7).fill(0x80), 1]), [-(2n ** 48n), 2n ** 49n]],
    [encodeCompactUpdate([0xff, ...ones, 1], [0xff, ...ones, 1]), [-(2n ** 63n), 2n ** 64n - 1n]],
    [encodeCompactUpdate([0xfe, ...ones, 1]), [2n ** 63n - 1n, undefined]],
  ]) {
    const update = decode(AccountUpdate, bytes);
    assert.deepEqual([update.balance, update.firstFillNumber], expected);
    assert.deepEqual(encode(AccountUpdate, update), bytes);
  }
  for (const balance of [
    [0x80, 0],
    [0xff, ...ones, 2],
  ])
    assert.throws(() => decode(AccountUpdate, encodeCompactUpdate(balance)), /too large or not the shortest/);
});
