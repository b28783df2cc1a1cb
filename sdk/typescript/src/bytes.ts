// Byte helpers for the path of an order. A new Uint8Array of over 64 bytes is a native allocation that the garbage
// collector must finalize, so these use Node.js's buffer pool.

/** The result shares its ArrayBuffer with other values. */
export function joinBytes(...parts: Uint8Array[]): Uint8Array {
  const { buffer, byteOffset, length } = Buffer.concat(parts);
  return new Uint8Array(buffer, byteOffset, length);
}

export function formatHex(bytes: Uint8Array): string {
  const copy = Buffer.allocUnsafe(bytes.length);
  copy.set(bytes);
  return copy.toString("hex");
}

/** Returns views of `size` bytes each. */
export function splitBytes(bytes: Uint8Array, size: number): Uint8Array[] {
  return Array.from({ length: bytes.length / size }, (_, index) => bytes.subarray(size * index, size * (index + 1)));
}
