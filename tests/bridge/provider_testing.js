// A hosted RPC provider in front of the local EVM node. Each request goes to one of several backends, which lag, stay
// on a fork or prune logs. The error texts and the pool's rules are geth's.
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";

import { keccak256, parseEther, parseTransaction, recoverTransactionAddress, toHex } from "viem";

const finalityBlockCount = 4; // as on a devnet
const makeError = (message, code = -32000) => ({ error: { code, message } });

export async function callNode(nodeUrl, method, ...params) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  return (await fetch(nodeUrl, { method: "POST", headers: { "Content-Type": "application/json" }, body })).json();
}

/** `answerCall(call)` resolves to a JSON-RPC reply, with an optional `httpStatus`. Resolves to the server's URL. */
export async function startRpcServer(context, answerCall) {
  const server = createServer((request, response) => {
    json(request)
      .then(answerCall)
      .then(
        ({ httpStatus = 200, ...reply }) => response.writeHead(httpStatus).end(JSON.stringify(reply)),
        () => response.writeHead(502).end(),
      );
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

export class Backend {
  /** It is `lagBlockCount` blocks behind the node, and has the logs from block `getFirstRetainedBlock(head)` on. */
  constructor(nodeUrl, { lagBlockCount = 0, getFirstRetainedBlock = () => 0 } = {}) {
    Object.assign(this, { nodeUrl, lagBlockCount, getFirstRetainedBlock });
  }

  /** Resolves to a backend that stays on the node's present head, even once a reorganization has replaced that. */
  static async stall(nodeUrl) {
    const backend = new Backend(nodeUrl);
    const head = await backend.fetchBlock("eth_getBlockByNumber", "latest");
    const { result: logs } = await callNode(nodeUrl, "eth_getLogs", { blockHash: head.hash });
    return Object.assign(backend, { stalled: { head, logs } });
  }

  async fetchBlock(method, selector) {
    const head = this.stalled?.head;
    if (head && [head.hash, head.number].includes(selector)) return head;
    const { result: block } = await callNode(this.nodeUrl, method, selector, false);
    return head && Number(block?.number) >= Number(head.number) ? null : block;
  }

  async fetchHeadNumber() {
    if (this.stalled) return Number(this.stalled.head.number);
    return Math.max(0, Number((await callNode(this.nodeUrl, "eth_blockNumber")).result) - this.lagBlockCount);
  }

  /** `selector` is a tag, a number or `{blockHash}`. Resolves to null for a block that this backend lacks. */
  async findBlock(selector) {
    const head = await this.fetchHeadNumber();
    const number = { latest: head, pending: head, finalized: Math.max(0, head - finalityBlockCount) }[selector];
    const block = selector.blockHash
      ? await this.fetchBlock("eth_getBlockByHash", selector.blockHash)
      : await this.fetchBlock("eth_getBlockByNumber", toHex(number ?? Number(selector)));
    return block && Number(block.number) <= head ? block : null;
  }

  /** A range past the head is cut without an error. */
  async answerLogRequest({ address, blockHash, fromBlock, toBlock }) {
    const head = await this.fetchHeadNumber();
    if (blockHash) fromBlock = toBlock = (await this.findBlock({ blockHash }))?.number;
    if (fromBlock === undefined) return makeError("unknown block");
    if (Number(fromBlock) < this.getFirstRetainedBlock(head)) return makeError("pruned history unavailable", 4444);
    const lastSharedBlock = Math.min(Number(toBlock), this.stalled ? head - 1 : head);
    let logs = [];
    if (Number(fromBlock) <= lastSharedBlock)
      logs = (await callNode(this.nodeUrl, "eth_getLogs", { address, fromBlock, toBlock: toHex(lastSharedBlock) }))
        .result;
    if (this.stalled && Number(fromBlock) <= head && head <= Number(toBlock))
      logs.push(...this.stalled.logs.filter((log) => log.address === address));
    return { result: logs };
  }

  async answerCall({ method, params }) {
    if (method === "eth_getBlockByNumber") return { result: await this.findBlock(params[0]) };
    if (method === "eth_getBlockByHash") return { result: await this.findBlock({ blockHash: params[0] }) };
    if (method === "eth_getLogs") return this.answerLogRequest(params[0]);
    const isCurrent = !this.stalled && this.lagBlockCount === 0;
    if (!isCurrent && ["eth_call", "eth_estimateGas", "eth_getTransactionCount", "eth_getBalance"].includes(method)) {
      const block = await this.findBlock(params[1]);
      return block
        ? callNode(this.nodeUrl, method, params[0], { blockHash: block.hash })
        : makeError("header not found");
    }
    const reply = await callNode(this.nodeUrl, method, ...params);
    const isUnseen = method === "eth_getTransactionReceipt" && reply.result && !(await this.findBlock(reply.result));
    return isUnseen ? { result: null } : reply;
  }
}

export class Provider {
  /** Of a request, one of `backends`. The default is each in turn. */
  chooseBackend = () => this.backends[this.requestCount % this.backends.length];
  requestCount = 0;
  /** Every request with this period gets status 429. */
  rateLimitPeriod = Infinity;
  /** As --rpc.txfeecap. */
  feeCapWei = parseEther("1");
  /** A transaction with a lower priority fee stays in the pool. */
  minPriorityFeeWei = 0n;
  /** Whether it passes each transaction to two nodes, and returns the second one's reply. */
  isSendingTwice = false;
  /** The last accepted transaction of each sender and nonce. */
  pool = new Map();
  refusalCounts = { feeCap: 0, underpriced: 0 };

  static async start(context, nodeUrl) {
    const provider = Object.assign(new Provider(), { nodeUrl, backends: [new Backend(nodeUrl)] });
    provider.url = await startRpcServer(context, (call) => provider.answerCall(call));
    return provider;
  }

  async acceptTransaction(serializedTransaction) {
    const transaction = { ...parseTransaction(serializedTransaction), hash: keccak256(serializedTransaction) };
    if (transaction.gas * transaction.maxFeePerGas > this.feeCapWei) {
      ++this.refusalCounts.feeCap;
      return makeError("tx fee exceeds the configured cap");
    }
    const key = `${await recoverTransactionAddress({ serializedTransaction })}/${transaction.nonce ?? 0}`;
    const pending = this.pool.get(key);
    if (pending?.hash === transaction.hash) return makeError("already known");
    if (
      pending &&
      ["maxFeePerGas", "maxPriorityFeePerGas"].some((fee) => transaction[fee] * 10n < pending[fee] * 11n)
    ) {
      ++this.refusalCounts.underpriced;
      return makeError("replacement transaction underpriced");
    }
    const reply =
      transaction.maxPriorityFeePerGas < this.minPriorityFeeWei
        ? { result: transaction.hash }
        : await callNode(this.nodeUrl, "eth_sendRawTransaction", serializedTransaction);
    if (reply.error) return reply;
    this.pool.set(key, transaction);
    return this.isSendingTwice ? makeError("already known") : reply;
  }

  async answerCall(call) {
    if (++this.requestCount % this.rateLimitPeriod === 0)
      return { httpStatus: 429, ...makeError("request rate exceeded", -32005) };
    if (call.method === "eth_sendRawTransaction") return this.acceptTransaction(call.params[0]);
    return this.chooseBackend(call).answerCall(call);
  }
}
