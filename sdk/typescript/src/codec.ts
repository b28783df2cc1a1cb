// The canonical encoding of docs/protocol.md, as combinators from which TypeScript infers each message's type.
// Encoding refuses a value outside its field's range, and decoding refuses every non-canonical input.
import { describeUnknownField } from "./argument-checks.js";
import { computeTaggedHash } from "./crypto/hash.js";

export class CodecError extends Error {
  override name = "CodecError";
}

// Estimates of what a decoded value takes on the heap, in bytes.
const objectSize = 32;
const fieldSize = 24;
const listElementSize = 16;
const viewSize = 160;

/** A short encoding can stand for a large value, so a bound on the input's size is none on memory. */
const getMemoryLimit = (inputSize: number) => (192 << 20) + 4 * inputSize;

class Reader {
  offset = 0;
  /** Inside `compact`. */
  isCompact = false;
  readonly view: DataView;
  private remainingMemory: number;

  constructor(readonly bytes: Uint8Array) {
    this.view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
    this.remainingMemory = getMemoryLimit(bytes.length);
  }

  /** Accounts for `size` bytes before they are allocated. */
  chargeMemory(size: number): void {
    this.remainingMemory -= size;
    if (this.remainingMemory < 0) throw new CodecError("the decoded value exceeds the memory limit");
  }

  /** Consumes `size` bytes and returns their offset. */
  advance(size: number): number {
    if (size > this.bytes.length - this.offset) throw new CodecError(`the input ends at byte ${this.bytes.length}`);
    this.offset += size;
    return this.offset - size;
  }

  readBytes(size: number): Uint8Array {
    this.chargeMemory(viewSize);
    return this.bytes.subarray(this.advance(size), this.offset);
  }
}

class Writer {
  size = 0;
  bytes = new Uint8Array(1024);
  view = new DataView(this.bytes.buffer);
  /** Whether a field that a struct lacks is an error. */
  isExact = false;
  /** Inside `compact`. */
  isCompact = false;
  /** The value of the union that is being written, which has `kind` beside its alternative's fields. */
  unionValue: object | undefined;

  /** Appends `size` bytes and returns their offset. Room for 8 more follows them. */
  advance(size: number): number {
    if (this.size + size + 8 > this.bytes.length) {
      const grown = new Uint8Array(2 * (this.size + size));
      grown.set(this.bytes);
      this.bytes = grown;
      this.view = new DataView(grown.buffer);
    }
    this.size += size;
    return this.size - size;
  }

  writeBytes(bytes: Uint8Array): void {
    const offset = this.advance(bytes.length);
    this.bytes.set(bytes, offset);
  }
}

export interface Codec<T> {
  /** A struct reads its fields into `target`, and returns it. */
  read(reader: Reader, target?: Record<string, unknown>): T;
  write(writer: Writer, value: T): void;
}
export type Infer<C> = C extends Codec<infer T> ? T : never;

// Its buffer is reused. A getter of the value may call `encode`, and then gets a new writer.
let idleWriter: Writer | undefined;

function writeValue<T>(codec: Codec<T>, value: T, isExact: boolean): Uint8Array {
  const writer = idleWriter ?? new Writer();
  idleWriter = undefined;
  writer.size = 0;
  writer.isExact = isExact;
  codec.write(writer, value);
  idleWriter = writer;
  return writer.bytes.slice(0, writer.size);
}

export function encode<T>(codec: Codec<T>, value: NoInfer<T>): Uint8Array {
  return writeValue(codec, value, false);
}

/** Also refuses a field that `codec` lacks, at any depth. Use it for a value that a user wrote. */
export function encodeExactly<T>(codec: Codec<T>, value: NoInfer<T>): Uint8Array {
  return writeValue(codec, value, true);
}

/**
 * The result's byte arrays are views of `bytes`. With `isPadded`, zeros may follow the value. It refuses a value that
 * would take more than about 192 MiB plus four times the size of `bytes`.
 */
export function decode<T>(codec: Codec<T>, bytes: Uint8Array, isPadded = false): T {
  const reader = new Reader(new Uint8Array(bytes.buffer, bytes.byteOffset, bytes.length));
  const value = codec.read(reader);
  if (bytes.subarray(reader.offset).some((byte) => !isPadded || byte !== 0)) {
    throw new CodecError(`${bytes.length - reader.offset} bytes follow the value`);
  }
  return value;
}

const continuationBit = 0x80;
/** A number holds this many bytes of a variable-length integer exactly. */
const maxNumberVarintSize = 7;

/** Reads the shortest unsigned LEB128 of a value below 2^64. A value below 2^49 is a number. */
function readVarint(reader: Reader): number | bigint {
  let low = 0;
  let high = 0;
  for (let size = 1, scale = 1; size <= 10; ++size) {
    const byte = reader.view.getUint8(reader.advance(1));
    if ((size > 1 && byte === 0) || (size === 10 && byte > 1)) break;
    if (size <= maxNumberVarintSize) low += (byte % continuationBit) * scale;
    else high += (byte % continuationBit) * scale;
    if (byte < continuationBit) return high === 0 ? low : (BigInt(high) << 49n) + BigInt(low);
    scale = size === maxNumberVarintSize ? 1 : scale * continuationBit;
  }
  throw new CodecError("a variable-length integer is too large or not the shortest");
}

function writeVarint(writer: Writer, value: bigint): void {
  const bytes: number[] = [];
  let rest = value;
  for (; rest >= continuationBit; rest >>= 7n) bytes.push(Number(rest & 0x7fn) + continuationBit);
  writer.writeBytes(Uint8Array.of(...bytes, Number(rest)));
}

// `BigInt` is a slow call that allocates, and most integers of an update are small.
const smallBigInts = Array.from({ length: 256 }, (_, value) => BigInt(value));
const toBigInt = (value: number | bigint) =>
  typeof value === "bigint" ? value : (smallBigInts[value] ?? BigInt(value));

function readSignedVarint(reader: Reader): bigint {
  const bits = readVarint(reader);
  if (typeof bits === "number") return bits % 2 === 0 ? toBigInt(bits / 2) : -toBigInt((bits + 1) / 2);
  return (bits >> 1n) ^ -(bits & 1n);
}

function defineInteger(size: number, read: (view: DataView, offset: number) => number): Codec<number> {
  const limit = 2 ** (8 * size);
  return {
    read(reader) {
      if (size === 1 || !reader.isCompact) return read(reader.view, reader.advance(size));
      const value = readVarint(reader);
      if (value >= limit) throw new CodecError(`expected an integer below ${limit}, not ${value}`);
      return Number(value);
    },
    write(writer, value) {
      if (!Number.isInteger(value) || value < 0 || value >= limit) {
        throw new CodecError(`expected an integer from 0 to ${limit - 1}, not ${value}`);
      }
      if (size > 1 && writer.isCompact) {
        writeVarint(writer, BigInt(value));
        return;
      }
      const offset = writer.advance(size);
      writer.view.setUint32(offset, value, true);
    },
  };
}

function defineBigInteger(minimum: bigint, read: (view: DataView, offset: number) => bigint): Codec<bigint> {
  const maximum = minimum + 2n ** 64n - 1n;
  const isSigned = minimum < 0n;
  return {
    read(reader) {
      if (!reader.isCompact) return read(reader.view, reader.advance(8));
      return isSigned ? readSignedVarint(reader) : toBigInt(readVarint(reader));
    },
    write(writer, value) {
      if (typeof value !== "bigint" || value < minimum || value > maximum) {
        throw new CodecError(`expected a bigint from ${minimum} to ${maximum}, not the ${typeof value} ${value}`);
      }
      if (writer.isCompact) {
        writeVarint(writer, isSigned ? (value << 1n) ^ (value >> 63n) : value);
        return;
      }
      const offset = writer.advance(8);
      writer.view.setBigUint64(offset, value, true);
    },
  };
}

/** Each integer of more than one byte inside `codec` has a variable length. It does not nest. */
export function compact<T>(codec: Codec<T>): Codec<T> {
  return {
    // An error ends the use of the reader or writer, so it need not restore the flag.
    read(reader) {
      reader.isCompact = true;
      const value = codec.read(reader);
      reader.isCompact = false;
      return value;
    },
    write(writer, value) {
      writer.isCompact = true;
      codec.write(writer, value);
      writer.isCompact = false;
    },
  };
}

export const u8 = defineInteger(1, (view, offset) => view.getUint8(offset));
export const u16 = defineInteger(2, (view, offset) => view.getUint16(offset, true));
export const u32 = defineInteger(4, (view, offset) => view.getUint32(offset, true));
/** Two's complement, or mapped like `i64` inside `compact`. */
export const i32: Codec<number> = {
  read(reader) {
    const bits = u32.read(reader);
    return reader.isCompact ? (bits >>> 1) ^ -(bits & 1) : bits | 0;
  },
  write(writer, value) {
    if (value !== (value | 0)) throw new CodecError(`expected a signed 32-bit integer, not ${value}`);
    u32.write(writer, (writer.isCompact ? (value << 1) ^ (value >> 31) : value) >>> 0);
  },
};
export const u64 = defineBigInteger(0n, (view, offset) => view.getBigUint64(offset, true));
export const i64 = defineBigInteger(-(2n ** 63n), (view, offset) => view.getBigInt64(offset, true));

export function enumeration<const T>(...values: T[]): Codec<T> {
  return {
    read(reader) {
      const index = u8.read(reader);
      const value = values[index];
      if (value === undefined) throw new CodecError(`expected an index below ${values.length}, not ${index}`);
      return value;
    },
    write(writer, value) {
      const index = values.indexOf(value);
      if (index < 0) throw new CodecError(`expected one of ${values.join(", ")}, not ${String(value)}`);
      u8.write(writer, index);
    },
  };
}

export const bool: Codec<boolean> = enumeration(false, true);

export function fixedBytes(size: number): Codec<Uint8Array> {
  return {
    read: (reader) => reader.readBytes(size),
    write(writer, value) {
      if (!(value instanceof Uint8Array) || value.length !== size) {
        throw new CodecError(`expected a Uint8Array of ${size} bytes`);
      }
      writer.writeBytes(value);
    },
  };
}

export const bytes16 = fixedBytes(16);
export const bytes32 = fixedBytes(32);
export const bytes64 = fixedBytes(64);

/** A list of byte arrays of `elementSize` bytes each, whose value is their concatenation. */
export function concatenatedList(elementSize: number): Codec<Uint8Array> {
  return {
    read: (reader) => reader.readBytes(elementSize * u32.read(reader)),
    write(writer, value) {
      u32.write(writer, value.length / elementSize);
      writer.writeBytes(value);
    },
  };
}

/** Whatever follows, as the last field. */
export const remainingBytes: Codec<Uint8Array> = {
  read: (reader) => reader.readBytes(reader.bytes.length - reader.offset),
  write: (writer, value) => writer.writeBytes(value),
};

export const string: Codec<string> = {
  read: (reader) => new TextDecoder().decode(reader.readBytes(u32.read(reader))),
  write(writer, value) {
    const bytes = new TextEncoder().encode(value);
    u32.write(writer, bytes.length);
    writer.writeBytes(bytes);
  },
};

export function option<T>(codec: Codec<T>): Codec<T | undefined> {
  return {
    read: (reader) => (bool.read(reader) ? codec.read(reader) : undefined),
    write(writer, value) {
      bool.write(writer, value !== undefined);
      if (value !== undefined) codec.write(writer, value);
    },
  };
}

export function list<T>(codec: Codec<T>): Codec<readonly T[]> {
  return {
    read(reader) {
      let count = u32.read(reader);
      if (count > reader.bytes.length - reader.offset)
        throw new CodecError(`the input ends at byte ${reader.bytes.length}`);
      // An array that has had one push has room for 17 elements.
      reader.chargeMemory(objectSize + (count === 0 ? 0 : viewSize + count * listElementSize));
      const values: T[] = [];
      for (; count > 0; --count) values.push(codec.read(reader));
      return values;
    },
    write(writer, values) {
      u32.write(writer, values.length);
      for (const value of values) codec.write(writer, value);
    },
  };
}

type Fields = Record<string, Codec<unknown>>;
type Struct<F extends Fields> = { readonly [Name in keyof F]: Infer<F[Name]> };

export function struct<F extends Fields>(fields: F): Codec<Struct<F>> {
  const entries = Object.entries(fields);
  const names = new Set(Object.keys(fields));
  const alternativeNames = new Set(["kind", ...names]);
  const size = objectSize + entries.length * fieldSize;
  return {
    read(reader, value = {}) {
      reader.chargeMemory(size);
      for (const [name, codec] of entries) value[name] = codec.read(reader);
      return value as Struct<F>;
    },
    write(writer, value) {
      const cause =
        writer.isExact && describeUnknownField(value, value === writer.unionValue ? alternativeNames : names);
      if (cause) throw new CodecError(cause);
      for (const [name, codec] of entries) {
        try {
          codec.write(writer, value[name]);
        } catch (error) {
          throw error instanceof CodecError ? new CodecError(`${name}: ${error.message}`) : error;
        }
      }
    },
  };
}

type Union<A> = { [Kind in keyof A]: { readonly kind: Kind } & Infer<A[Kind]> }[keyof A];

/** A value has its alternative's fields, and the alternative's name as `kind`. */
export function union<A extends Record<string, Codec<object>>>(alternatives: A): Codec<Union<A>> {
  const kindCodec = enumeration(...Object.keys(alternatives));
  const getCodec = (kind: keyof A): Codec<object> => alternatives[kind] as Codec<object>;
  return {
    read(reader) {
      const kind = kindCodec.read(reader);
      const target = { kind };
      const value = getCodec(kind).read(reader, target);
      return (value === target ? target : { kind, ...value }) as Union<A>;
    },
    write(writer, value) {
      kindCodec.write(writer, value.kind as string);
      writer.unionValue = value;
      getCodec(value.kind).write(writer, value);
    },
  };
}

/** A decoded value gains `hash`, the tagged hash of the bytes that it was decoded from. */
export function hashed<T extends object>(tag: string, codec: Codec<T>): Codec<T & { readonly hash: Uint8Array }> {
  return {
    read(reader) {
      const start = reader.offset;
      const value = codec.read(reader);
      reader.chargeMemory(2 * viewSize);
      return Object.assign(value, { hash: computeTaggedHash(tag, reader.bytes.subarray(start, reader.offset)) });
    },
    write: (writer, value) => codec.write(writer, value),
  };
}
