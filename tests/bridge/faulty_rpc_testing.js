// A proxy of an EVM node that behaves like a poor provider.
import { callNode, startRpcServer } from "./provider_testing.js";

const maxLogBlockCount = 4;

/**
 * It limits the range of eth_getLogs, fails every 13th request, and answers every 7th request for the latest block with
 * block 1. While `isOmittingLogs`, it returns no logs, as a node does for blocks that it lacks.
 */
export async function startFaultyRpc(context, nodeUrl) {
  const proxy = { url: "", isOmittingLogs: false, omittedLogCount: 0 };
  let requestCount = 0;
  async function answer(call) {
    if (++requestCount % 13 === 0) return { error: { code: -32005, message: "rate limit" } };
    const [filter] = call.params;
    const isLogRequest = call.method === "eth_getLogs";
    if (isLogRequest && filter.toBlock - filter.fromBlock >= maxLogBlockCount)
      return { error: { code: -32602, message: "the block range is too large" } };
    if (call.method === "eth_getBlockByNumber" && filter === "latest" && requestCount % 7 === 0) call.params[0] = "0x1";
    const reply = await callNode(nodeUrl, call.method, ...call.params);
    if (!isLogRequest || !proxy.isOmittingLogs || !reply.result) return reply;
    proxy.omittedLogCount += reply.result.length;
    return { ...reply, result: [] };
  }
  proxy.url = await startRpcServer(context, answer);
  return proxy;
}
