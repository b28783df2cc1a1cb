// "#transport" in a browser bundle. It is apart from "#platform", which the codec that it needs imports.
import type { OpenTransport } from "../transport.js";
import { createWebSocketTransport } from "../websocket-transport.js";

export const openDefaultTransport: OpenTransport = (options) => createWebSocketTransport()(options);
export const openTlsTransport: OpenTransport = () =>
  Promise.reject(new Error("a browser has no TLS socket; use createWebSocketTransport"));
