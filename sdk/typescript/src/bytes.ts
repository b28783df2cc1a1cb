// Byte helpers for the path of an order. A new Uint8Array of over 64 bytes is a native allocation that the garbage
// collector must finalize, so these use Node.js's buffer pool.

/** The result shares its ArrayBuffer with other values. */
export function joinBytes(...parts: Uint8Array[]): Uint8Array {
  const { buffer, byteOffset, length } = Buffer.concat(parts);
  return new Uint8Array(buffer, byteOffset, length);
}

const hashBuffer = Buffer.alloc(32);

export function formatHex(bytes: Uint8Array): string {
  const copy = bytes.length === hashBuffer.length ? hashBuffer : Buffer.allocUnsafe(bytes.length);
  copy.set(bytes);
  return copy.toString("hex");
}
