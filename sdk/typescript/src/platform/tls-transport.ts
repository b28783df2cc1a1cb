// Length-prefixed frames over TLS 1.3, with a check of the server's certificate by the caller. It is
// "#transport" in Node.js.
import { once } from "node:events";
import { connect } from "node:tls";
import type { TLSSocket } from "node:tls";

import { encode, u32 } from "../codec.js";
import type { TlsCertificate } from "../endorsement.js";
import { toError } from "../errors.js";
import { FrameReader, parseAddress } from "../transport.js";
import type { OpenTransport, TransportOptions } from "../transport.js";
import { createCachedLookup } from "./name-cache.js";

const lookup = createCachedLookup();

function receiveFrames(socket: TLSSocket, options: TransportOptions): void {
  const reader = new FrameReader(options);
  socket.on("data", (bytes: Buffer) => {
    try {
      reader.addBytes(bytes);
    } catch (error) {
      socket.destroy(toError(error));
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
  const socket = connect({ ...parseAddress(address), lookup, minVersion: "TLSv1.3", rejectUnauthorized: false });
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

export const openDefaultTransport = openTlsTransport;
