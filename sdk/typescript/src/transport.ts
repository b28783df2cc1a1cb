// Length-prefixed frames over TLS 1.3, with a check of the server's certificate by the caller.
import { once } from "node:events";
import { connect } from "node:tls";
import type { TLSSocket } from "node:tls";

import { encode, u32 } from "./codec.js";
import type { TlsCertificate } from "./endorsement.js";

export interface Transport {
  /** The TLS exporter value of RFC 9266, which a login signs. */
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

function readCertificate(socket: TLSSocket): TlsCertificate {
  const certificate = socket.getPeerX509Certificate();
  if (certificate?.publicKey.asymmetricKeyType !== "ed25519") throw new Error("the server's TLS key is not Ed25519");
  const [, endorsement = ""] = /^URI:tuvalo:([0-9a-f]+)/.exec(certificate.subjectAltName ?? "") ?? [];
  return {
    tlsKey: Buffer.from(certificate.publicKey.export({ format: "jwk" }).x ?? "", "base64url"),
    endorsement: Buffer.from(endorsement, "hex"),
  };
}

export const openTlsTransport: OpenTransport = async (options) => {
  const { address, checkCertificate, signal, onClose } = options;
  signal.throwIfAborted();
  // The certificate is self-signed, so checkCertificate replaces the usual chain and name checks.
  const socket = connect({ ...parseAddress(address), minVersion: "TLSv1.3", rejectUnauthorized: false });
  signal.addEventListener("abort", () => socket.destroy());
  socket.setNoDelay().on("error", onClose);
  socket.on("close", () => onClose(new Error("the connection closed")));
  await once(socket, "secureConnect", { signal });
  try {
    checkCertificate(readCertificate(socket));
  } catch (error) {
    socket.destroy();
    throw error;
  }
  receiveFrames(socket, options);
  return {
    channelBinding: socket.exportKeyingMaterial(32, "EXPORTER-Channel-Binding", Buffer.alloc(0)),
    sendFrame: (frame) => socket.write(Buffer.concat([encode(u32, frame.length), frame])),
  };
};
