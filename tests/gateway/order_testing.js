// Requests that several tests of the gateway share.
import assert from "node:assert/strict";
import { once } from "node:events";

import WebSocket from "ws";

import { waitUntil } from "../harness/devnet.js";

export const BID = { symbol: "BTCUSDC", side: "BUY", type: "LIMIT", quantity: "0.010", price: "99000" };

/** Repeats a request until its answer is neither -1001 nor -1007. */
export function callUntilAnswered(gateway, method, path, parameters) {
  return waitUntil(`${method} ${path} has an answer`, async () => {
    const reply = await gateway.call(method, `/fapi/v1/${path}`, parameters);
    return ![-1001, -1007].includes(reply.code) && reply;
  });
}

export const getOrder = (gateway, name) => callUntilAnswered(gateway, "GET", "order", { origClientOrderId: name });

/** Sends an order until the chain has accepted it, and returns it. */
export function placeOrder(gateway, name, terms = {}) {
  const parameters = { ...BID, ...terms, newClientOrderId: name, newOrderRespType: "RESULT" };
  return waitUntil(`${name} is accepted`, async () => {
    const reply = await callUntilAnswered(gateway, "POST", "order", parameters);
    assert.ok([undefined, -4116].includes(reply.code), JSON.stringify(reply));
    return reply.stage !== "dropped" && getOrder(gateway, name);
  });
}

/** Returns a WebSocket whose `messages` collects what it receives. */
export async function openSocket(gateway, path) {
  const socket = Object.assign(new WebSocket(gateway.url.replace("http", "ws") + path), { messages: [] });
  socket.on("message", (data) => socket.messages.push(JSON.parse(data)));
  await once(socket, "open");
  return socket.on("error", () => {});
}

export async function openUserStream(gateway) {
  return openSocket(gateway, `/ws/${(await callUntilAnswered(gateway, "POST", "listenKey")).listenKey}`);
}
