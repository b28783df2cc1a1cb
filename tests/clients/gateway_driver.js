// Sends a workload through a gateway's HTTP and WebSocket APIs as docs/gateway.md tells a bot to, and records every
// answer and every event of the user stream.
import { once } from "node:events";
import { readdir, stat, truncate } from "node:fs/promises";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { formatUnits } from "@tuvalo/sdk";
import WebSocket from "ws";

import { computeTaggedHash } from "../../sdk/typescript/dist/crypto/hash.js";
import { waitUntil } from "../harness/devnet.js";
import { Gateway } from "../harness/gateway.js";

const unknownCode = -1007;
const lostReply = { code: unknownCode, msg: "the connection was lost" };
const pageSize = 1000;
const unsyncedDurationMs = 300;
const rebootDurationMs = 3000;

export const getOrderName = (order) => `order-${order.number}`;

function deriveChainOrderId(name) {
  const hash = Buffer.from(computeTaggedHash("tuvalo/gateway-order-name", Buffer.from(name)));
  return (hash.readBigUInt64LE() >> 2n) | (1n << 62n);
}

/** Returns the HTTP method, the path under /fapi/v1, the parameters and, if there is one, the WebSocket method. */
function makeRequest({ kind, order, price, totalSize, scope, timeoutMs }, { tick, lot }) {
  if (kind === "cancelAll") return ["DELETE", scope === "resting" ? "allOpenOrders" : "algoOpenOrders", {}];
  if (kind === "deadMan") return ["POST", "countdownCancelAll", { countdownTime: timeoutMs, scope: "ALL" }];
  const path = order.trigger ? "algoOrder" : "order";
  const nameField = kind === "place" ? "newClientOrderId" : "origClientOrderId";
  const name = { [order.trigger ? "clientAlgoId" : nameField]: getOrderName(order) };
  if (kind === "cancel") return ["DELETE", path, name, `${path}.cancel`];
  const terms = { ...name, side: order.side.toUpperCase(), quantity: formatUnits(totalSize ?? order.size, lot) };
  if (order.type === "limit") terms.price = formatUnits(price ?? order.price, tick);
  if (kind === "amend") return ["PUT", path, terms, "order.modify"];
  terms.timeInForce = { gtc: "GTC", ioc: "IOC", post_only: "GTX" }[order.timeInForce];
  if (order.trigger) terms.triggerPrice = formatUnits(order.triggerPrice, tick);
  return ["POST", path, { ...terms, type: order.trigger ? "STOP_MARKET" : order.type.toUpperCase() }, `${path}.place`];
}

const isPending = ({ stage }) => ["sent", "preconfirmed", "refused"].includes(stage);

function classifyReply(kind, reply) {
  if (reply.code === unknownCode || isPending(reply)) return "unknown";
  if (reply.code < 0) return reply.code === -4116 ? "duplicate" : "no_effect";
  const isRefused = (reply.status ?? reply.algoStatus) === "REJECTED" || reply.reason === "cancelled_before_arrival";
  return kind === "place" && (reply.stage === "dropped" || isRefused) ? "no_effect" : "executed";
}

export class GatewayDriver {
  /** For each run of the gateway, the user stream's `events`, a `lastHeight` at which it was open, and `isTruncated`. */
  connections = [];
  #cancelledOrders = new Set();
  #replyHandlers = new Map();
  #requestCount = 0;
  #apiSocket;

  constructor(log, devnet, markets) {
    Object.assign(this, { log, devnet, markets });
  }

  /** Starts the gateway unless it is running. */
  async connect() {
    if (this.#apiSocket?.readyState === WebSocket.OPEN) return this;
    this.gateway = new Gateway(JSON.parse(await this.devnet.runCommand("gateway")));
    const connection = { events: [], lastHeight: 0 };
    const { listenKey } = (await this.gateway.send("POST", "/fapi/v1/listenKey")).body;
    await this.#openSocket(`/ws/${listenKey}`, (event) => connection.events.push(event));
    const replyHandlers = new Map();
    const socket = await this.#openSocket("/ws-fapi/v1", ({ id, result, error }) =>
      replyHandlers.get(id)(result ?? error),
    );
    socket.on("close", () => replyHandlers.forEach((resolve) => resolve(lostReply)));
    [this.#apiSocket, this.#replyHandlers] = [socket, replyHandlers];
    this.connections.push(connection);
    return this;
  }

  async killGateway() {
    if (this.#apiSocket.readyState !== WebSocket.OPEN) throw new Error("the gateway closed its WebSocket API");
    process.kill(this.gateway.pid, "SIGKILL");
    await new Promise((resolve) => this.#apiSocket.on("close", resolve));
  }

  /** Kills the gateway and removes its last records, as a power loss does when the disk is slow. */
  async cutPower() {
    const directory = join(dirname(this.gateway.config_file), "data/journal");
    const path = join(
      directory,
      (await readdir(directory)).sort().findLast((name) => name.endsWith(".records")),
    );
    const { size } = await stat(path);
    await sleep(unsyncedDurationMs);
    this.connections.at(-1).isTruncated = true;
    await this.killGateway();
    await sleep(rebootDurationMs);
    await truncate(path, size);
  }

  async sendAction(action) {
    const { kind, order, variant } = action;
    if (kind === "cancel") this.#cancelledOrders.add(order);
    const [method, path, terms, socketMethod] = makeRequest(action, this.markets[action.market]);
    const parameters = { ...terms, symbol: this.markets[action.market].name };
    if (order) parameters.newOrderRespType = variant & 1 ? "ACK" : "RESULT";
    const isOpen = this.#apiSocket.readyState === WebSocket.OPEN;
    const usesSocket = socketMethod && variant & 2 && isOpen;
    const entry = this.log.addAction(action, {
      orderId: order && deriveChainOrderId(getOrderName(order)),
      stream: usesSocket ? `socket-${this.connections.length}` : undefined,
      connectionIndex: isOpen ? this.connections.length - 1 : undefined,
    });
    entry.reply = await (usesSocket
      ? this.#callSocket(socketMethod, parameters)
      : this.#call(method, path, parameters));
    entry.isPreconfirmed = entry.reply.stage === "preconfirmed";
    if (!(entry.reply.code < 0)) {
      this.log.markAccepted(entry);
      entry.replyHeight = await this.#readHeight();
      if (!isPending(entry.reply)) entry.maxHeight = entry.replyHeight;
    }
    entry.answer = classifyReply(kind, entry.reply);
    if (kind === "place") await this.#resolveOrder(action, entry, path);
  }

  /** Returns the gateway's final view of the account. */
  async readViews() {
    const [orders, trades, [balance], positions, transfers] = await Promise.all([
      this.#readPages("allOrders", "orderId", "orderId"),
      this.#readPages("userTrades", "fromId", "id"),
      this.gateway.call("GET", "/fapi/v3/balance"),
      this.gateway.call("GET", "/fapi/v3/positionRisk"),
      this.#call("GET", "income", { incomeType: "TRANSFER", limit: pageSize }),
    ]);
    return { orders, trades, balance, positions, transfers, connections: this.connections };
  }

  /** A bot either queries an order whose outcome it lacks, or sends it again with the same client order id. */
  async #resolveOrder(action, entry, path) {
    const id = entry.reply.orderId ?? entry.reply.algoId;
    if (entry.answer === "unknown" && id === undefined && action.variant & 4) {
      await waitUntil("the gateway answers", async () => (await this.#call("GET", "ping")).code === undefined);
      if (!this.#cancelledOrders.has(action.order)) return this.sendAction({ ...action, isRetry: true });
    }
    if (entry.answer === "unknown") {
      entry.reply = await waitUntil(`${getOrderName(action.order)} has an outcome`, async () => {
        const reply = await this.#call("GET", path, { origClientOrderId: getOrderName(action.order) });
        return ![unknownCode, -1001].includes(reply.code) && reply;
      });
      entry.answer = classifyReply("place", entry.reply);
      // Without an acknowledgement, the order that the query found may be an earlier attempt.
      if (entry.answer === "executed" && action.isRetry && id === undefined) entry.answer = "duplicate";
    }
    entry.height = entry.reply.height ?? undefined;
  }

  async #readHeight() {
    const connection = this.connections.at(-1);
    const socket = this.#apiSocket;
    const height = (await this.gateway.send("GET", "/tuvalo/v1/status").catch(() => {}))?.body.finalized_height;
    if (height && socket.readyState === WebSocket.OPEN) connection.lastHeight = height;
    return height ?? Infinity;
  }

  #call(method, path, parameters) {
    return this.gateway.call(method, `/fapi/v1/${path}`, parameters).catch(() => lostReply);
  }

  #callSocket(method, parameters) {
    const fields = { ...parameters, apiKey: this.gateway.api_key, timestamp: Date.now(), recvWindow: 60_000 };
    const query = new URLSearchParams(fields);
    query.sort();
    const id = ++this.#requestCount;
    const params = { ...fields, signature: this.gateway.sign(query.toString()) };
    this.#apiSocket.send(JSON.stringify({ id, method, params }));
    return new Promise((resolve) => this.#replyHandlers.set(id, resolve));
  }

  async #openSocket(path, onMessage) {
    const socket = new WebSocket(this.gateway.url.replace("http", "ws") + path);
    socket.on("message", (data) => onMessage(JSON.parse(data)));
    await once(socket, "open");
    // A close follows every error.
    return socket.on("error", () => {});
  }

  async #readPages(path, cursorName, idName) {
    const rows = [];
    for (;;) {
      const cursor = (rows.at(-1)?.[idName] ?? 0) + 1;
      const page = await this.#call("GET", path, { [cursorName]: cursor, limit: pageSize });
      if (page.length === 0) return rows;
      rows.push(...page);
    }
  }
}
