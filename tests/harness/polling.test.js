import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";

import { waitUntil } from "./devnet.js";

test("waitUntil retries a reset and a refused connection, and names the last one in its timeout", async () => {
  let requestCount = 0;
  const server = createServer((request, response) =>
    ++requestCount < 3 ? request.socket.destroy() : response.writeHead(200, { Connection: "close" }).end("ready"),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `http://127.0.0.1:${server.address().port}`;
  assert.equal(await waitUntil("it answers", async () => (await fetch(url)).text()), "ready");
  server.close();

  const refusal = new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } });
  const wait = waitUntil("it listens", () => Promise.reject(refusal), 50);
  await assert.rejects(wait, { message: "timed out after 50 ms waiting until it listens", cause: refusal });
});

test("waitUntil ends at a failed assertion", async () => {
  await assert.rejects(
    waitUntil("it holds", () => assert.fail("expected failure")),
    /expected failure/,
  );
});
