// Builds each package, unpacks it outside the checkout, and runs it and the examples against a devnet.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { access, cp, mkdir, readdir, readFile, realpath, symlink } from "node:fs/promises";
import { dirname, join } from "node:path";
import { after, before, test } from "node:test";

import { writeKeyFile } from "../../sdk/typescript/test/support.js";
import { Devnet, runProgram, runTuvalo, sourceDirectory, tuvaloProgram, waitUntil } from "../harness/devnet.js";

const buildDirectory = join(dirname(tuvaloProgram), "..");
const cLibraryPattern = /^lib(c|m|dl|rt|pthread)\.so/;
let devnet;
let connectionArguments;

const getPath = (...names) => join(devnet.scratchDirectory, ...names);

async function findFile(directory, suffix) {
  const names = (await readdir(directory)).filter((name) => name.endsWith(suffix));
  assert.equal(names.length, 1, `expected one ${suffix} file in ${directory}`);
  return join(directory, names[0]);
}

async function unpackArchive(archive, directory) {
  await mkdir(directory, { recursive: true });
  await runProgram("tar", ["--extract", "--file", archive, "--directory", directory, "--strip-components=1"]);
}

async function runCommand(traderIndex, ...words) {
  return JSON.parse(await runTuvalo(...words, "--devnet", devnet.directory, "--trader", traderIndex, "--json"));
}

before(async () => {
  devnet = await Devnet.start("--traders", 5, "--markets", 1, "--observers", 0);
  const nodes = await devnet.readNodes();
  connectionArguments = [nodes.chain_id, nodes.validators[0].client_address];
  await runProgram(join(sourceDirectory, "scripts/package"), [buildDirectory, getPath("packages")]);
});
after(() => devnet.stop());

test("the .deb holds the program, the unit, the example configuration, the contract and the page, and names its libraries", async () => {
  const deb = await findFile(getPath("packages"), ".deb");
  assert.match(await runProgram("dpkg-deb", ["--field", deb, "Depends"]), /libsecp256k1-1/);
  await runProgram("dpkg-deb", ["--extract", deb, getPath("deb")]);
  for (const file of [
    "lib/systemd/system/tuvalo@.service",
    "usr/lib/sysusers.d/tuvalo.conf",
    "usr/share/tuvalo/config/validator.toml",
    "usr/share/tuvalo/config/oracle-feeder.toml",
    "usr/share/doc/tuvalo/CHANGELOG.md",
    "usr/share/tuvalo/contracts/TuvaloBridge.hex",
    "usr/share/tuvalo/web/index.html",
    "usr/share/tuvalo/web/main.js",
    "usr/share/tuvalo/web/licenses.txt",
  ]) {
    await access(getPath("deb", file));
  }
  assert.equal(await runProgram(getPath("deb/usr/bin/tuvalo"), ["--version"]), await runTuvalo("--version"));
});

test("the tarball runs tuvalo bench with no library of the host but the C library", async () => {
  await unpackArchive(await findFile(getPath("packages"), ".tar.gz"), getPath("tarball"));
  const program = getPath("tarball/bin/tuvalo");
  await access(getPath("tarball/share/tuvalo/web/index.html"));
  for (const [, name, path] of (await runProgram("ldd", [program])).matchAll(/(\S+) => (\S+)/g)) {
    assert.ok(path.startsWith(getPath("tarball")) || cLibraryPattern.test(name), `${name} resolves to ${path}`);
  }
  const options = ["--validators", 1, "--traders", 20, "--markets", 2, "--rate", 100, "--duration", 1];
  const output = await runProgram(program, ["bench", ...options], { cwd: getPath() });
  const report = JSON.parse(output.trim().split("\n").at(-1));
  assert.ok(report.finalized > 0);
  assert.equal(report.unresolved, 0);
});

test("O23: the tarball starts a devnet with its own page and contracts, and anvil from PATH", async (context) => {
  await unpackArchive(await findFile(getPath("packages"), ".tar.gz"), getPath("installed"));
  const directory = getPath("page-devnet");
  const runDevnet = (searchPath, ...words) =>
    runProgram(getPath("installed/bin/tuvalo"), ["devnet", ...words, "--dir", directory], {
      cwd: getPath(),
      env: { PATH: searchPath },
    });
  const options = ["up", "--page", "--validators", 1, "--traders", 2, "--markets", 1, "--proof-profile", "none"];
  await assert.rejects(runDevnet(getPath("no-programs"), ...options), /anvil is in neither/);

  const anvilDirectory = dirname(await realpath(join(sourceDirectory, "build/contracts/anvil")));
  context.after(() => runDevnet(anvilDirectory, "down"));
  await runDevnet(anvilDirectory, ...options);
  const { page, evm } = JSON.parse(await readFile(join(directory, "devnet.json"), "utf8"));
  const fetchText = async (name) => (await fetch(new URL(name, page.url))).text();
  assert.equal(await fetchText("main.js"), await readFile(getPath("installed/share/tuvalo/web/main.js"), "utf8"));
  assert.equal(JSON.parse(await fetchText("config.json")).bridge.contract, evm.contract);
});

test("a find_package project places an order, which fills", async () => {
  await runProgram("cmake", ["--install", buildDirectory, "--component", "sdk", "--prefix", getPath("prefix")]);
  await cp(join(sourceDirectory, "examples/cpp"), getPath("cpp"), { recursive: true });
  await runProgram("cmake", [
    "-S",
    getPath("cpp"),
    "-B",
    getPath("cpp/build"),
    "-GNinja",
    `-DCMAKE_PREFIX_PATH=${getPath("prefix")}`,
  ]);
  await runProgram("cmake", ["--build", getPath("cpp/build")]);
  const placeOrder = async (traderIndex, side) =>
    runProgram(getPath("cpp/build/place_order"), [
      ...connectionArguments,
      await writeKeyFile(devnet, traderIndex),
      side,
      "0.01",
    ]);
  assert.match(await placeOrder(0, "sell"), /saved at height \d+\n$/);
  assert.match(await placeOrder(1, "buy"), /saved at height \d+\nfilled 0\.010* at /);
});

test("the market maker runs on the packed npm package, is filled, and cancels its quotes", async (context) => {
  const packageDirectory = getPath("bot/node_modules/@tuvalo/sdk");
  const packArguments = ["pack", "--ignore-scripts", "--workspace", "sdk/typescript", "--pack-destination", getPath()];
  await runProgram("npm", packArguments, { cwd: sourceDirectory });
  await unpackArchive(await findFile(getPath(), ".tgz"), packageDirectory);
  // Only the declared dependencies are linked, which tests the declaration without a registry.
  for (const name of Object.keys(JSON.parse(await readFile(join(packageDirectory, "package.json"))).dependencies)) {
    await mkdir(dirname(getPath("bot/node_modules", name)), { recursive: true });
    await symlink(join(sourceDirectory, "node_modules", name), getPath("bot/node_modules", name));
  }
  await cp(join(sourceDirectory, "examples/typescript/market-maker.js"), getPath("bot/market-maker.mjs"));
  const makerArguments = [
    getPath("bot/market-maker.mjs"),
    ...connectionArguments,
    await writeKeyFile(devnet, 2),
    "BTCUSDC",
    "0.01",
  ];
  const maker = spawn(process.execPath, makerArguments, { stdio: ["ignore", "pipe", "inherit"] });
  context.after(() => maker.kill("SIGKILL"));
  let output = "";
  maker.stdout.on("data", (chunk) => (output += chunk));

  await waitUntil("the maker has quoted", () => output.includes("saved saved"));
  await waitUntil("a market order has filled", async () => {
    return (await runCommand(3, "order", "place", "buy", "0.01", "BTCUSDC", "--price", "market")).status === "filled";
  });
  await waitUntil("the maker has printed its fill", () => /filled: sell 0\.010* at /.test(output));
  maker.kill("SIGINT");
  assert.deepEqual(await once(maker, "exit"), [0, null]);
  assert.deepEqual((await runCommand(2, "order", "list")).orders, []);

  // The maker's switch had a timeout of 5 s, so it would fire before this one.
  const restingOrder = ["order", "place", "buy", "0.01", "BTCUSDC", "--price", "95000"];
  await runCommand(2, ...restingOrder);
  await runCommand(3, ...restingOrder);
  await runCommand(3, "order", "cancel-after", "5000");
  await waitUntil("the later switch has fired", async () => (await runCommand(3, "order", "list")).orders.length === 0);
  assert.equal((await runCommand(2, "order", "list")).orders.length, 1);
});

test("the ccxt example places and cancels an order", async () => {
  const gateway = JSON.parse(await devnet.runCommand("gateway", "--trader", 4));
  const env = { TUVALO_API_KEY: gateway.api_key, TUVALO_API_SECRET: gateway.api_secret };
  const output = await runProgram(
    process.execPath,
    [join(sourceDirectory, "examples/ccxt/place-order.js"), gateway.url],
    { env },
  );
  assert.match(output, /buy 0.01 at [\d.]+ is open\n.* is canceled\n/);
});
