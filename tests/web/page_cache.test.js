// The trading page in headless Chromium, on a host that sends Last-Modified and no Cache-Control, as nginx does.
import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFile, cp, mkdtemp, readFile, rm, symlink } from "node:fs/promises";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { extname, join } from "node:path";
import { test } from "node:test";

import { runProgram, sourceDirectory, waitUntil } from "../harness/devnet.js";
import { openPage } from "./browser_testing.js";

const contentTypes = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml" };

test("W44: a reload after an upgrade runs the new script", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "tuvalo-page-"));
  context.after(() => rm(directory, { recursive: true }));
  await cp(join(sourceDirectory, "web"), join(directory, "web"), { recursive: true });
  for (const name of ["node_modules", "package.json"])
    await symlink(join(sourceDirectory, name), join(directory, name));
  const buildRelease = async (number) => {
    await appendFile(join(directory, "web/trading/main.ts"), `Object.assign(globalThis, { release: ${number} });\n`);
    await runProgram(process.execPath, [join(directory, "web/build.js"), join(directory, "site")]);
  };
  const server = createServer(async (request, response) => {
    const name = new URL(request.url, "http://localhost").pathname.slice(1) || "index.html";
    const body = await readFile(join(directory, "site", name)).catch(() => undefined);
    const headers = { "Content-Type": contentTypes[extname(name)] ?? "", "Last-Modified": new Date(0).toUTCString() };
    response.writeHead(body ? 200 : 404, headers).end(body);
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");

  await buildRelease(1);
  const page = await openPage(`http://127.0.0.1:${server.address().port}/`);
  const readRelease = () => waitUntil("the script has run", () => page.evaluate(() => globalThis.release));
  assert.equal(await readRelease(), 1);
  await buildRelease(2);
  await page.reload();
  assert.equal(await readRelease(), 2);
});
