// What the tests of bot frameworks share: a devnet whose gateway has a mock reference venue, and a check of field types.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import http from "node:http";

import { tuvaloProgram, waitUntil } from "../harness/devnet.js";
import { GatewayDevnet, stopProcess } from "./gateway_devnet.js";
import { placeOrder } from "./order_testing.js";

/** Serves `book` as BTCUSDT, and knows no other symbol. */
export class MockVenue {
  book = {
    lastUpdateId: 100,
    T: 1,
    bids: [
      ["99990.0", "1.5"],
      ["99980.0", "2"],
    ],
    asks: [
      ["100010.0", "3"],
      ["100020.0", "4"],
    ],
  };
  status = 200;
  requests = [];

  async start() {
    this.server = http.createServer((request, response) => {
      this.requests.push(request);
      const body = this.#describe(new URL(request.url, this.url));
      response.writeHead(body ? this.status : 400).end(JSON.stringify(body ?? { code: -1121 }));
    });
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${this.server.address().port}`;
    return this;
  }

  #describe({ pathname, searchParams }) {
    if (pathname === "/fapi/v1/depth") return searchParams.get("symbol") === "BTCUSDT" ? this.book : undefined;
    const [[bidPrice, bidQty], [askPrice, askQty]] = [this.book.bids[0], this.book.asks[0]];
    return ["BTCUSDT", "XRPUSDT"].map((symbol) => ({ symbol, bidPrice, bidQty, askPrice, askQty, time: 1 }));
  }

  stop() {
    this.server.close().closeAllConnections();
  }
}

/** Trader 0 has the gateway with the venue. `counterparty` is the plain gateway of trader 1. */
export async function startFrameworkDevnet(context) {
  const devnet = await GatewayDevnet.start();
  const venue = await new MockVenue().start();
  context.after(() => (venue.stop(), devnet.stop()));
  const [gateway, counterparty] = [await devnet.startGateway(0), await devnet.startGateway(1)];
  await stopProcess(gateway);
  const settings = `reference_url = "${venue.url}"
reference_poll_interval_ms = 50
reference_symbols = [{ symbol = "BTCUSDC", reference_symbol = "BTCUSDT" }]
`;
  await writeFile(gateway.config_file, settings + (await readFile(gateway.config_file, "utf8")));
  const child = spawn(tuvaloProgram, ["gateway", "--config", gateway.config_file], { stdio: "ignore" });
  context.after(() => child.kill("SIGKILL"));
  await gateway.waitForState("live");
  let orderCount = 0;
  const placeCounterOrder = (terms) => placeOrder(counterparty, `counter-${++orderCount}`, terms);
  return { devnet, venue, gateway, counterparty, placeCounterOrder };
}

const TYPE_CHECKS = {
  string: (value) => typeof value === "string",
  decimal: (value) => typeof value === "string" && /^-?\d+(\.\d+)?$/.test(value),
  integer: Number.isSafeInteger,
  boolean: (value) => typeof value === "boolean",
  array: Array.isArray,
};

/** `fields` lists the required names by type, as in `{ string: "symbol side", integer: "orderId" }`. */
export function assertFields(object, fields) {
  const invalidNames = Object.entries(fields).flatMap(([type, names]) =>
    names.split(/\s+/).filter((name) => !TYPE_CHECKS[type](object[name])),
  );
  assert.deepEqual(invalidNames, [], `invalid fields [${invalidNames}] in ${JSON.stringify(object)}`);
}

export const waitForMessage = (socket, description, isMatch) =>
  waitUntil(description, () => socket.messages.find(isMatch));
