// Frames over Noise over WebSocket, to a validator's client port or through a relay. docs/relay.md has the format.
import { ed25519 } from "@noble/curves/ed25519.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { bytes32, bytes64, decode, encode, remainingBytes, struct, u32 } from "./codec.js";
import { NoiseInitiator } from "./crypto/noise.js";
import type { NoiseChannel } from "./crypto/noise.js";
import { TimeoutError, toError, VerificationError } from "./errors.js";
import { FrameReader } from "./transport.js";
import type { OpenTransport, Transport, TransportOptions } from "./transport.js";

/** The part of the standard WebSocket that the transport uses. The class of the package `ws` has it too. */
export interface WebSocketLike {
  binaryType: string;
  addEventListener(type: string, listener: (event: { data?: unknown; reason?: string }) => void): void;
  send(data: Uint8Array): void;
  close(): void;
}

export interface WebSocketOptions {
  /** The `ws:` or `wss:` URLs of relays, which take turns after failures. Without any, it connects to each validator. */
  readonly relayUrls?: readonly string[];
  /** The default is the global class, which Node.js has from version 22. */
  readonly webSocketClass?: new (url: string, protocol: string) => WebSocketLike;
}

const subprotocol = "tuvalo-noise-1";
const maxPlaintextSize = 16 << 10;
const staticKeyPrefix = utf8ToBytes("tuvalo/noise-static-key");
const ServerIdentity = struct({ tlsKey: bytes32, signature: bytes64, endorsement: remainingBytes });

/** The validator's TLS key signs the Noise key, so one endorsement authenticates both kinds of connection. */
function authenticateServer({ staticKey, payload }: NoiseChannel, { checkCertificate }: TransportOptions): void {
  const { tlsKey, signature, endorsement } = decode(ServerIdentity, payload);
  if (!ed25519.verify(signature, concatBytes(staticKeyPrefix, staticKey), tlsKey, { zip215: false }))
    throw new VerificationError("the server's TLS key has not signed its Noise key");
  checkCertificate({ tlsKey, endorsement });
}

function createTransport(socket: WebSocketLike, { handshakeHash, sender }: NoiseChannel): Transport {
  return {
    channelBinding: handshakeHash,
    sendFrame(frame) {
      const bytes = concatBytes(encode(u32, frame.length), frame);
      for (let offset = 0; offset < bytes.length; offset += maxPlaintextSize)
        socket.send(sender.sealMessage(bytes.subarray(offset, offset + maxPlaintextSize)));
    },
  };
}

/** Calls `onFault` if the path to the server may be at fault for the connection's end. */
function runConnection(socket: WebSocketLike, options: TransportOptions, onFault: () => void): Promise<Transport> {
  const initiator = new NoiseInitiator(utf8ToBytes(subprotocol), randomBytes(32));
  const reader = new FrameReader(options);
  let channel: NoiseChannel | undefined;
  let isClosed = false;
  return new Promise((resolve, reject) => {
    const close = (cause: Error, isFault = true) => {
      if (isClosed) return;
      isClosed = true;
      if (isFault) onFault();
      socket.close();
      reject(cause);
      options.onClose(cause);
    };
    const { signal } = options;
    signal.addEventListener("abort", () => close(toError(signal.reason), signal.reason instanceof TimeoutError));
    socket.binaryType = "arraybuffer";
    socket.addEventListener("open", () => socket.send(initiator.firstMessage));
    socket.addEventListener("error", () => close(new Error("the WebSocket connection failed")));
    socket.addEventListener("close", ({ reason }) =>
      close(new Error(reason ? `the relay closed the connection: ${reason}` : "the connection closed")),
    );
    socket.addEventListener("message", ({ data }) => {
      if (isClosed) return;
      try {
        if (!(data instanceof ArrayBuffer)) throw new Error("a WebSocket message is not binary");
        if (channel === undefined) {
          channel = initiator.finishHandshake(new Uint8Array(data));
          authenticateServer(channel, options);
          resolve(createTransport(socket, channel));
        } else {
          reader.addBytes(channel.receiver.openMessage(new Uint8Array(data)));
        }
      } catch (error) {
        close(toError(error));
      }
    });
  });
}

/** Returns a value for the trader's option `openTransport`. A relay can neither read nor alter what it carries. */
export function createWebSocketTransport(options: WebSocketOptions = {}): OpenTransport {
  const globalClass = (globalThis as { WebSocket?: WebSocketOptions["webSocketClass"] }).WebSocket;
  const { relayUrls = [], webSocketClass = globalClass } = options;
  if (webSocketClass === undefined) throw new Error("there is no global WebSocket; pass the option webSocketClass");
  for (const url of relayUrls)
    if (!/^wss?:\/\/./.test(url)) throw new Error(`the relay URL "${url}" is not ws: or wss:`);
  let relayIndex = 0;
  // A failure can be the relay's or the validator's, so each address goes through all relays by itself.
  const relayIndexByAddress = new Map<string, number>();
  return async (transportOptions) => {
    const { address, signal } = transportOptions;
    signal.throwIfAborted();
    const usedIndex = relayIndexByAddress.get(address) ?? relayIndex;
    const relayUrl = relayUrls[usedIndex % relayUrls.length]?.replace(/\/+$/, "");
    const url =
      relayUrl === undefined ? `ws://${address}/` : `${relayUrl}/v1/validators/${encodeURIComponent(address)}`;
    return runConnection(new webSocketClass(url, subprotocol), transportOptions, () => {
      relayIndex = Math.max(relayIndex, usedIndex + 1);
      relayIndexByAddress.set(address, usedIndex + 1);
    });
  };
}
