// Length-prefixed frames over TLS 1.3, with the server's Ed25519 key pinned.
import { once } from "node:events";
import { connect } from "node:tls";
import type { TLSSocket } from "node:tls";

import { encode, u32 } from "./codec.js";

export interface Transport {
  /** The TLS exporter value of RFC 9266, which a login signs. */
  readonly channelBinding: Uint8Array;
  sendFrame(frame: Uint8Array): void;
}

export interface TransportOptions {
  /** `host:port`, with an IPv6 host in brackets. */
  readonly address: string;
  /** Without it, any key is accepted. */
  readonly tlsKey: Uint8Array | undefined;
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

function receiveFrames(socket: TLSSocket, { onFrame, onPartialFrame }: TransportOptions): void {
  let header: number | undefined;
  socket.on("readable", () => {
    while (!socket.destroyed) {
      const size = header === undefined ? lengthSize : header % closeFlag;
      if (size === 0 || size > maxFrameSize) {
        socket.destroy(new Error(`a frame has ${size} bytes, outside 1 to ${maxFrameSize}`));
        return;
      }
      const bytes = socket.read(size) as Buffer | null;
      if (bytes?.length !== size) return header === undefined ? undefined : onPartialFrame?.();
      if (header === undefined) {
        header = bytes.readUInt32LE();
      } else if (header >= closeFlag) {
        socket.destroy(new Error(`the validator closed the connection: ${bytes.toString()}`));
      } else {
        header = undefined;
        onFrame(bytes);
      }
    }
  });
}

export const openTlsTransport: OpenTransport = async (options) => {
  const { address, tlsKey, signal, onClose } = options;
  signal.throwIfAborted();
  // The certificate is self-signed, so the pinned key below replaces the usual chain and name checks.
  const socket = connect({ ...parseAddress(address), minVersion: "TLSv1.3", rejectUnauthorized: false });
  signal.addEventListener("abort", () => socket.destroy());
  socket.setNoDelay().on("error", onClose);
  socket.on("close", () => onClose(new Error("the connection closed")));
  await once(socket, "secureConnect", { signal });
  const serverKey = socket.getPeerX509Certificate()?.publicKey;
  const isPinned = (key: Uint8Array) =>
    serverKey?.asymmetricKeyType === "ed25519" &&
    serverKey.export({ format: "jwk" }).x === Buffer.from(key).toString("base64url");
  if (tlsKey !== undefined && !isPinned(tlsKey)) {
    socket.destroy();
    throw new Error("the server's TLS key is not the one in the validator set");
  }
  receiveFrames(socket, options);
  return {
    channelBinding: socket.exportKeyingMaterial(32, "EXPORTER-Channel-Binding", Buffer.alloc(0)),
    sendFrame: (frame) => socket.write(Buffer.concat([encode(u32, frame.length), frame])),
  };
};
