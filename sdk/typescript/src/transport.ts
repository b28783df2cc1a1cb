// What a trader needs of a connection to a validator, and the length-prefixed frames that every transport carries.
import { concatBytes } from "@noble/hashes/utils.js";

import type { TlsCertificate } from "./endorsement.js";

export interface Transport {
  /** What a login signs: the TLS exporter value of RFC 9266, or the Noise handshake hash. */
  readonly channelBinding: Uint8Array;
  sendFrame(frame: Uint8Array): void;
}

export interface TransportOptions {
  /** `host:port`, with an IPv6 host in brackets. */
  readonly address: string;
  /** Throws to refuse the server. It must be called before any frame is sent or delivered. */
  readonly checkCertificate: (certificate: TlsCertificate) => void;
  /** Closes the connection at any stage. */
  readonly signal: AbortSignal;
  readonly onFrame: (frame: Uint8Array) => void;
  /** More of a frame has arrived, but not all of it. */
  readonly onPartialFrame?: () => void;
  readonly onClose: (cause: Error) => void;
}

export type OpenTransport = (options: TransportOptions) => Promise<Transport>;

const lengthSize = 4;
const maxFrameSize = 64 << 20;
const closeFlag = 2 ** 31;

export function parseAddress(address: string): { host: string; port: number } {
  const [, host, port] = /^\[?(.+?)\]?:(\d{1,5})$/.exec(address) ?? [];
  if (host === undefined || Number(port) > 65535) throw new Error(`the address "${address}" is not HOST:PORT`);
  return { host, port: Number(port) };
}

/** Splits a decrypted stream into frames. A frame is copied only if it spans several inputs. */
export class FrameReader {
  private parts: Uint8Array[] = [];
  private bufferedSize = 0;
  /** The bytes that the next header or frame needs, counted from the start of `parts`. */
  private requiredSize = lengthSize;

  constructor(private readonly options: Pick<TransportOptions, "onFrame" | "onPartialFrame">) {}

  /** Throws the cause of the stream's end, if `input` has one. */
  addBytes(input: Uint8Array): void {
    this.parts.push(input);
    this.bufferedSize += input.length;
    if (this.bufferedSize >= this.requiredSize) {
      const rest = this.deliverFrames(this.parts.length === 1 ? input : concatBytes(...this.parts));
      this.parts = rest.length === 0 ? [] : [rest];
      this.bufferedSize = rest.length;
    }
    if (this.bufferedSize >= lengthSize) this.options.onPartialFrame?.();
  }

  /** Returns the bytes after the last whole frame. */
  private deliverFrames(bytes: Uint8Array): Uint8Array {
    const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
    for (let offset = 0; ; offset += this.requiredSize) {
      this.requiredSize = lengthSize;
      if (bytes.length - offset < lengthSize) return bytes.subarray(offset);
      const header = view.getUint32(offset, true);
      const size = header % closeFlag;
      if (size === 0 || size > maxFrameSize) throw new Error(`a frame has ${size} bytes, outside 1 to ${maxFrameSize}`);
      this.requiredSize += size;
      if (bytes.length - offset < this.requiredSize) return bytes.subarray(offset);
      const frame = bytes.subarray(offset + lengthSize, offset + this.requiredSize);
      if (header >= closeFlag)
        throw new Error(`the validator closed the connection: ${new TextDecoder().decode(frame)}`);
      this.options.onFrame(frame);
    }
  }
}
