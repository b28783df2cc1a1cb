// Packs an encoded action into the slots of a bundle, as docs/protocol.md specifies.
import { allocateBytes } from "#platform";

import { slotSize } from "./crypto/bundle.js";

const groupSize = 8;
const maxGroupCount = 16;
/** A bit of an action's first byte. */
export const requiresPredecessorFlag = 0x80;

const packed = new Uint8Array(slotSize * Math.ceil((1 + maxGroupCount * (1 + groupSize)) / slotSize));

/** Returns whole slots, without `requiresPredecessorFlag`. Every `Action` has at most `maxGroupCount` groups. */
export function packAction(encoded: Uint8Array): Uint8Array {
  let encodedSize = encoded.length;
  while (encodedSize > 0 && encoded[encodedSize - 1] === 0) --encodedSize;
  packed[0] = Math.ceil(encodedSize / groupSize);
  let size = 1;
  for (let start = 0; start < encodedSize; start += groupSize) {
    const maskIndex = size++;
    let mask = 0;
    for (let bit = 0; bit < groupSize && start + bit < encodedSize; ++bit) {
      const byte = encoded[start + bit] as number;
      if (byte === 0) continue;
      mask |= 1 << bit;
      packed[size++] = byte;
    }
    packed[maskIndex] = mask;
  }
  const slots = allocateBytes(slotSize * Math.ceil(size / slotSize));
  for (let index = 0; index < slots.length; ++index) slots[index] = index < size ? (packed[index] as number) : 0;
  return slots;
}
