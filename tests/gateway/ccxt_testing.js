// What the tests that use ccxt share.
import assert from "node:assert/strict";

import { connectToGateway } from "../../examples/ccxt/connect.js";
import { waitUntil } from "../harness/devnet.js";

export const BTC = "BTC/USDC:USDC";
export const ETH = "ETH/USDC:USDC";

export async function connectExchange({ url, api_key: apiKey, api_secret: secret }) {
  const exchange = await connectToGateway(url, apiKey, secret);
  // With the default of 20 minutes, ccxt's timer keeps the process alive after close().
  exchange.options.listenKeyRefreshRate = 500;
  return exchange;
}

// The stream starts when its socket opens, which ccxt does not report.
export function waitForUserStream(exchange) {
  const isUserStream = (client) => client.isConnected && client.url.includes("listenKey");
  return waitUntil("the user stream is open", () => Object.values(exchange.clients).some(isUserStream));
}

// Compares only the fields that `expected` has.
export function assertFields(actual, expected) {
  assert.deepEqual(Object.fromEntries(Object.keys(expected).map((key) => [key, actual[key]])), expected);
}

export function assertRejects(promise, errorClass, code) {
  return assert.rejects(
    promise,
    (error) => error.constructor === errorClass && error.message.includes(`"code":${code}`),
  );
}
