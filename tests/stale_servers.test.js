// The operator's tools, when the public listener that they are given is behind or does not answer.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvaloToExit, tuvaloProgram, waitUntil } from "./harness/devnet.js";
import { fetchJson } from "./harness/observations.js";

let devnet, validators;

before(async () => {
  devnet = await Devnet.start("--traders", 2, "--markets", 1, "--proof-profile", "none");
  ({ validators } = await devnet.readNodes());
});
after(() => devnet.stop());

async function startServer(context, handleRequest) {
  const server = createServer(handleRequest);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

test("status lists the current validators although the queried node has stalled in an old epoch", async (context) => {
  const chain = await fetchJson(`${validators[0].http_url}/v1/chain`);
  const replies = {
    "/v1/chain": { ...chain, validators: chain.validators.slice(0, 3) },
    "/v1/status": { ...(await fetchJson(`${validators[0].http_url}/v1/status`)), state: "stalled", epoch: 0 },
  };
  const url = await startServer(context, (request, response) => response.end(JSON.stringify(replies[request.url])));
  const { output } = await runTuvaloToExit(["status", "--url", url, "--json", "--timeout-ms", 60_000]);
  assert.equal(JSON.parse(output).validators.length, 4);
});

test("the feeder posts prices while the public listener does not answer", async (context) => {
  const markets = Buffer.from(await (await fetch(`${validators[0].http_url}/v1/raw/markets`)).arrayBuffer());
  let postCount = 0;
  const url = await startServer(context, (request, response) => {
    if (request.url === "/v1/oracle") ++postCount;
    if (request.url !== "/v1/raw/markets") response.end(JSON.stringify({ price: 100_000 + postCount }));
    else if (postCount === 0) response.end(markets);
  });
  const path = join(devnet.scratchDirectory, "feeder.toml");
  const lines = [
    `validator_url = "${url}"\noperator_url = "${url}"\ninterval_ms = 10`,
    `token_file = "${devnet.directory}/validator-0/keys/operator.token"`,
    ...["a", "b"].map(
      (name) =>
        `[[sources]]\nname = "${name}"\nurl = "${url}/${name}"\nprices = [{ market = "BTCUSDC", pointer = "/price" }]`,
    ),
  ];
  await writeFile(path, lines.join("\n"));
  const feeder = spawn(tuvaloProgram, ["oracle-feeder", "--config", path], { stdio: "ignore" });
  context.after(() => feeder.kill("SIGKILL") && once(feeder, "exit"));
  await waitUntil("it has posted several rounds", () => postCount > 5);
});
