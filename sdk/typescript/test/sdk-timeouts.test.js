// What the SDK reports while its timeouts run.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Devnet, waitUntil } from "../../../tests/harness/devnet.js";
import { fetchJson } from "../../../tests/harness/observations.js";
import { ChainHead } from "../dist/chain-head.js";
import { connectTrader, interceptMessages, readKeys } from "./support.js";

let devnet, keys;

before(async () => {
  const options = ["--traders", 1, "--markets", 1, "--observers", 0, "--proof-profile", "none", "--epoch-blocks", 60];
  devnet = await Devnet.start("--validators", 1, ...options);
  keys = await readKeys(devnet, 0);
});
after(() => devnet.stop());

test("C53: a trader says stalled before the timeout of its silent validator ends", async (context) => {
  let isSilent = false;
  const openTransport = interceptMessages((message) => (isSilent ? undefined : message));
  const trader = await connectTrader(context, devnet, keys, { openTransport });
  // This stands for the backoff of an earlier outage.
  context.mock.method(trader.client.session, "scaleTimeout", () => 600_000);
  await waitUntil("the trader is live", () => (isSilent = trader.getStatus().state === "live"));
  await waitUntil("the trader is stalled", () => trader.getStatus().state === "stalled", 30_000);
});

test("C53: a result that was 4 s in transit is too old for the state live", () => {
  const head = new ChainHead();
  const header = { height: 1n, timeMs: 1n };
  const nowMs = performance.now();
  head.addVerifiedHeader(header, nowMs, false);
  head.addAgeSample(header, 0n, nowMs);
  assert.equal(head.exceedsLiveAge(nowMs), false);
  head.addAgeSample(header, 0n, nowMs - 4000);
  assert.equal(head.exceedsLiveAge(nowMs), true);
});

test("C54: past epochs restart the timeout of connect", async (context) => {
  const [{ http_url: url }] = (await devnet.readNodes()).validators;
  await waitUntil("epoch 3 has begun", async () => (await fetchJson(`${url}/v1/status`)).epoch >= 3);
  const timeoutMs = 10_000;
  const releaseTimeMs = performance.now() + 2000;
  let proofTimeMs;
  const openTransport = interceptMessages((message) => {
    if (performance.now() < releaseTimeMs || message.kind === "loginReply") return undefined;
    if (message.kind === "epochProofs") proofTimeMs ??= performance.now();
    return message;
  });
  await assert.rejects(connectTrader(context, devnet, keys, { openTransport, timeoutMs }), /connecting took more/);
  assert.ok(performance.now() - proofTimeMs >= timeoutMs);
});
