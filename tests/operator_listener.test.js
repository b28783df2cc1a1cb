// What the operator listener does before it reads a request's body.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect } from "node:net";
import { join } from "node:path";
import { test } from "node:test";

import { Devnet } from "./harness/devnet.js";

test("a body is refused without the token and requested with it", async (context) => {
  const devnet = await Devnet.start("--validators", 1, "--traders", 2, "--markets", 2, "--proof-profile", "none");
  context.after(() => devnet.stop());
  const { hostname, port } = new URL((await devnet.readNodes()).validators[0].operator_url);
  const sendHeader = async (fields) => {
    const socket = connect(Number(port), hostname);
    socket.write(`POST /v1/deposits HTTP/1.1\r\nContent-Length: 16000000\r\n${fields}\r\n`);
    const [reply] = await Promise.race([once(socket, "data"), once(socket, "close")]);
    socket.destroy();
    return String(reply);
  };
  assert.match(await sendHeader(""), /^HTTP.1.1 401 /);
  const token = (await readFile(join(devnet.directory, "validator-0/keys/operator.token"), "utf8")).trim();
  assert.match(await sendHeader(`Authorization: Bearer ${token}\r\nExpect: 100-continue\r\n`), /^HTTP.1.1 100 /);
});
