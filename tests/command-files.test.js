// What commands do with the files and addresses that they are given.
import assert from "node:assert/strict";
import { once } from "node:events";
import { chmod, readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Devnet, runTuvalo, runTuvaloToExit, waitUntil } from "./harness/devnet.js";

let devnet;
let nodes;
let descriptorCommand;
let constantPriceServer;

const getPath = (name) => join(devnet.scratchDirectory, name);

async function assertFailure(commandArguments, pattern) {
  const { exitCode, errors } = await runTuvaloToExit(commandArguments);
  assert.match(errors, pattern);
  assert.equal(exitCode, 1);
  return errors;
}

async function startServer(context, handleRequest) {
  const server = createServer(handleRequest);
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

/** Returns the command line of one round that needs the source at `url`, whose price lies between two constant ones. */
async function configureFeeder(name, url, priceKeys = "", feederKeys = "", validator = nodes.validators[0]) {
  const formatConstantSource = (price) =>
    `[[sources]]\nname = "constant-${price}"\nurl = "http://127.0.0.1:${constantPriceServer.address().port}/${price}"\n` +
    'prices = [{ market = "BTCUSDC", pointer = "/price", max_unchanged_ms = 0 }]';
  const lines = [
    `validator_url = "${validator.http_url}"`,
    `operator_url = "${validator.operator_url}"`,
    `token_file = "${devnet.directory}/validator-${validator.index}/keys/operator.token"`,
    `source_timeout_ms = 4000\nmin_source_count = 3\n${feederKeys}`,
    ...[99_900, 100_100].map(formatConstantSource),
    `[[sources]]\nname = "example"\nurl = "${url}"`,
    `[[sources.prices]]\nmarket = "BTCUSDC"\npointer = "/price"\n${priceKeys}`,
  ];
  await writeFile(getPath(name), lines.join("\n"));
  return ["oracle-feeder", "--once", "--config", getPath(name)];
}

before(async () => {
  constantPriceServer = createServer(({ url }, response) => response.end(`{"price": ${url.slice(1)}}`));
  await once(constantPriceServer.listen(0, "127.0.0.1").unref(), "listening");
  devnet = await Devnet.start("--traders", 20, "--markets", 1, "--proof-profile", "none");
  nodes = await devnet.readNodes();
  await runTuvalo("keygen", "--dir", getPath("keys"));
  const options = "--chain-name example --name firm --stake 1000 --address 127.0.0.1:7400".split(" ");
  descriptorCommand = ["descriptor", "--keys", getPath("keys"), ...options];
  await writeFile(getPath("viewer.key"), await devnet.runCommand("viewer-key", "--trader", 0), { mode: 0o600 });
});
after(() => devnet.stop());

test("D14: an output option replaces the command's own output, and never a key file", async () => {
  const market = {
    market: 0,
    initial_price: 100,
    tick_lot_value: 1e6,
    initial_margin_bps: 1000,
    maintenance_margin_bps: 500,
  };
  const header = { type: "header", version: 1, traders: 2, initial_balance: 1e9, markets: [market] };
  await writeFile(getPath("trace.jsonl"), `${JSON.stringify(header)}\n`);
  const keyFile = getPath("keys/staking.key");
  const keyText = await readFile(keyFile, "utf8");
  const load = ["load", "--devnet", devnet.directory, "--rate", 10, "--duration", 1];
  const commands = [
    [...descriptorCommand, "--output"],
    ["replay", getPath("trace.jsonl"), "--fills"],
    [...load, "--report"],
    [...load, "--history"],
  ];
  for (const command of commands) {
    await assertFailure([...command, keyFile], /staking.key exists and is not a/);
    assert.equal(await readFile(keyFile, "utf8"), keyText);
    for (let runCount = 0; runCount < 2; ++runCount) await runTuvalo(...command, getPath(`output${command.at(-1)}`));
  }
});

test("D15: a failed history leaves its state file as it was", async (context) => {
  const observerUrl = nodes.observers[0].http_url;
  const command = ["history", "--viewer-key-file", getPath("viewer.key"), "--state-file", getPath("history.state")];
  await waitUntil("the statement has the deposit", async () =>
    /deposit/.test((await runTuvaloToExit([...command, "--url", observerUrl])).output),
  );
  const state = await readFile(getPath("history.state"));
  const url = await startServer(context, async (request, response) => {
    if (request.url.includes("/index")) return response.writeHead(503).end();
    const upstream = await fetch(observerUrl + request.url);
    const headers = [...upstream.headers].filter(([name]) => name.startsWith("x-"));
    response.writeHead(upstream.status, Object.fromEntries(headers)).end(Buffer.from(await upstream.arrayBuffer()));
  });
  for (const options of [["--prove-complete"], []]) {
    await assertFailure([...command, "--url", url, ...options], /503/);
    assert.deepEqual(await readFile(getPath("history.state")), state);
  }
});

test("S8: history refuses a viewer key that other users can read", async () => {
  await writeFile(getPath("exposed.key"), await readFile(getPath("viewer.key")));
  await chmod(getPath("exposed.key"), 0o644);
  await assertFailure(
    ["history", "--viewer-key-file", getPath("exposed.key"), "--url", nodes.observers[0].http_url],
    /other users can access it/,
  );
});

test("S9: a key of 40,000 parts is refused in any position, and dots in a string are not counted", async () => {
  const key = `${"a.".repeat(40_000)}b`;
  const command = ["disclosure", "verify", getPath("fill.toml"), "--url", nodes.observers[0].http_url];
  const strings = ['"\\""', "'\\'", '"""a""""', "'''a''''", '""'];
  const inlineTables = strings.map((string) => `x = { y = ${string}, ${key} = 1 }`);
  for (const text of [`${key} = 1`, `# "\n[${key}]`, `${'"=".'.repeat(40_000)}b = 1`, ...inlineTables]) {
    await writeFile(getPath("fill.toml"), text);
    await assertFailure(command, /a key has more than 16 parts/);
  }
  await writeFile(getPath("fill.toml"), `other = "${key}" # ${key}`);
  await assertFailure(command, /other: unknown key/);
});

test("C21: a genesis that lists a market twice is refused", async () => {
  const template = await runTuvalo("genesis", "template", "--chain-name", "example");
  await writeFile(getPath("chain.toml"), template + template.slice(template.indexOf("[[markets]]")));
  await runTuvalo(...descriptorCommand, "--output", getPath("firm.toml"));
  const options = ["--chain", getPath("chain.toml"), "--output", getPath("genesis.toml"), getPath("firm.toml")];
  await assertFailure(["genesis", "assemble", ...options], /market "BTCUSDC" is listed twice/);
});

test("C25: a descriptor's addresses must be HOST:PORT", async () => {
  for (const kind of ["client", "http"]) {
    for (const address of ["http://127.0.0.1:7403", "localhost", "localhost:0"]) {
      const options = [`--${kind}-address`, address, "--output", getPath("wrong.toml")];
      await assertFailure([...descriptorCommand, ...options], new RegExp(`the ${kind} address .* is not HOST:PORT`));
    }
  }
});

test("V33: a published address has no wildcard", async () => {
  const updateCommand = ["stake", "update", "--keys", getPath("keys"), "--url", "http://127.0.0.1:1"];
  for (const address of ["0.0.0.0:7400", "[::]:7400", "localhost:0"]) {
    for (const command of [[...descriptorCommand, "--output", getPath("wrong.toml")], updateCommand])
      assert.match((await runTuvaloToExit([...command, "--client-address", address])).errors, /has a wildcard host/);
  }
});

test("V41: sources that differ only in their headers freeze separately", async (context) => {
  const url = await startServer(context, ({ headers }, response) => response.end(`{"price": ${headers.price ?? 99}}`));
  const otherSource = [
    `max_unchanged_ms = 1\n[[sources]]\nname = "other"\nurl = "${url}"\nheaders = [{ name = "price", value = "98" }]`,
    'prices = [{ market = "BTCUSDC", pointer = "/price", max_unchanged_ms = 1 }]',
  ];
  const feeder = await configureFeeder("headers.toml", url, otherSource.join("\n"));
  await assertFailure(feeder, /source other.*frozen: no change/);
});

test("C32: keygen --show prints the keys of a validator whose staking key is offline", async () => {
  for (const kind of ["consensus", "storage"]) await runTuvalo("keygen", "--dir", getPath("online"), "--only", kind);
  assert.match(await runTuvalo("keygen", "--dir", getPath("online"), "--show"), /^consensus_key.*\n$/);
});

test("C26: a deposit that the validators refuse fails with their answer", async () => {
  const command = ["devnet", "deposit", "9000000000000", "--dir", devnet.directory, "--trader", 0];
  assert.doesNotMatch(await assertFailure(command, /the validators refused .* returned 400/), /may still be credited/);
});

test("S7: the feeder's errors hold no part of a source's URL beyond its host", async (context) => {
  const origin = await startServer(context, (request) => request.socket.destroy());
  for (const url of [
    `${origin}/s3cr3t/latest`,
    "127.0.0.1/s3cr3t",
    `${origin}/s3cr3t/ `,
    origin.replace("//", "//user:s3cr3t@"),
  ]) {
    const errors = await assertFailure(await configureFeeder("secret.toml", url), /source example|sources\[2\]\.url/);
    assert.doesNotMatch(errors, /s3cr3t/);
  }
});

test("C19: a new feeder leaves out a price that an earlier one saw, or that has an old timestamp", async (context) => {
  let time;
  const firstPrices = [99_999];
  const url = await startServer(context, (_, response) =>
    response.end(JSON.stringify({ price: firstPrices.pop() ?? 100_000, time })),
  );
  const repeated = await configureFeeder("repeated.toml", url, "max_unchanged_ms = 1");
  await runTuvalo(...repeated);
  await assertFailure(repeated, /frozen: no change/);

  const timed = await configureFeeder("timed.toml", url, 'time_pointer = "/time"');
  const formatTimes = (timeMs) => [timeMs / 1000, timeMs, `${timeMs}000`, timeMs * 1e6, new Date(timeMs).toISOString()];
  for (time of formatTimes(Date.now() - 86_400_000)) await assertFailure(timed, /frozen: its timestamp/);
  for (time of [...formatTimes(Date.now()), 12_345]) await runTuvalo(...timed);

  const keyText = await readFile(getPath("keys/storage.key"), "utf8");
  await assertFailure(
    await configureFeeder("stateless.toml", url, "", 'state_file = "keys/storage.key"'),
    /may be frozen/,
  );
  assert.equal(await readFile(getPath("keys/storage.key"), "utf8"), keyText);
});

test("C19: a price that changed while no feeder ran counts only once it changes again", async (context) => {
  let prices = [99_999, 100_000];
  const url = await startServer(context, (_, response) =>
    response.end(JSON.stringify({ price: prices.length > 1 ? prices.shift() : prices[0] })),
  );
  const feeder = await configureFeeder("undated.toml", url, "max_unchanged_ms = 1");
  await runTuvalo(...feeder);
  prices = [100_001];
  await assertFailure(feeder, /frozen: no change/);
  prices = [100_002, 100_003];
  assert.match(await runTuvalo(...feeder), /100003/);
});

test("C19: one round accepts a rising sequence number that could be an old timestamp", async (context) => {
  let time = 1_200_000_000;
  const url = await startServer(context, (_, response) =>
    response.end(JSON.stringify({ price: 100_000, time: ++time })),
  );
  assert.match(await runTuvalo(...(await configureFeeder("sequence.toml", url, 'time_pointer = "/time"'))), /100000/);
});

test("C19: a first price without a timestamp is not fed unless it is declared constant", async (context) => {
  const url = await startServer(context, (_, response) =>
    response.end(JSON.stringify({ price: 100_000, sequence: 7 })),
  );
  for (const [name, keys] of Object.entries({ first: "", numbered: 'time_pointer = "/sequence"' })) {
    const command = await configureFeeder(`${name}.toml`, url, `max_unchanged_ms = 1\n${keys}`);
    const { exitCode, output, errors } = await runTuvaloToExit(command);
    assert.deepEqual([exitCode, output], [1, ""]);
    assert.match(errors, /fed from its next change.*max_unchanged_ms = 0/);
  }
  assert.match(await runTuvalo(...(await configureFeeder("constant.toml", url, "max_unchanged_ms = 0"))), /100000/);
});

test("C19: feeders whose only source is frozen leave the mark stale", async (context) => {
  const url = await startServer(context, (_, response) =>
    response.end(JSON.stringify({ price: 100_000, time: Date.now() - 86_400_000 })),
  );
  for (const validator of nodes.validators)
    await assertFailure(await configureFeeder("stale.toml", url, 'time_pointer = "/time"', "", validator), /frozen/);
  const marketsUrl = `${nodes.validators[0].http_url}/v1/markets`;
  await waitUntil("the mark is stale", async () => (await (await fetch(marketsUrl)).json()).markets[0].is_mark_stale);
});

test("K32: the feeder refuses to send its token over a network in plain HTTP", async () => {
  const command = await configureFeeder("remote.toml", nodes.validators[0].http_url);
  // This address is not loopback by name, but a connection to it stays on this host.
  const remoteUrl = nodes.validators[0].operator_url.replace("127.0.0.1", "0.0.0.0");
  const text = await readFile(command.at(-1), "utf8");
  await writeFile(command.at(-1), text.replace(nodes.validators[0].operator_url, remoteUrl));
  await assertFailure(command, /would send the token to 0\.0\.0\.0 in plain HTTP/);
});
