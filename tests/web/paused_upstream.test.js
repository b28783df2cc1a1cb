// The explorer in headless Chromium, while the validator that its observer follows is paused.
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";

import { GatewayDevnet, stopProcess } from "../gateway/gateway_devnet.js";
import { waitUntil } from "../harness/devnet.js";
import { fetchJson } from "../harness/observations.js";
import { openPage, waitForText } from "./browser_testing.js";
import { runWithNode } from "./node_testing.js";

// Twenty times the default, so that a busy machine does not hide the difference between it and a sixth of it.
const UPSTREAM_TIMEOUT_MS = 60_000;

test("W8: the explorer is live again without waiting out the timeout of a paused upstream", async (context) => {
  const cluster = await GatewayDevnet.start();
  context.after(() => cluster.stop());
  const [observer] = (await cluster.devnet.readNodes()).observers;
  await stopProcess(observer);
  const config = (await readFile(observer.config_file, "utf8")).replace(
    /^(upstream.*|\[\[upstreams]]|url = .*)$/gm,
    "",
  );
  const upstreams = cluster.validators.map(({ http_url: url }) => `{ url = "${url}" }`);
  await writeFile(
    observer.config_file,
    `upstream_timeout_ms = ${UPSTREAM_TIMEOUT_MS}\nupstreams = [${upstreams}]\n${config}`,
  );
  await runWithNode("observer", observer.config_file, async () => {
    await waitUntil("the observer answers", () => fetchJson(`${observer.http_url}/v1/status`));
    const page = await openPage(observer.http_url);
    await waitForText(page, "chain-state", "Live");
    cluster.signalValidators("SIGSTOP", 1);
    try {
      const { finalized_height: height } = await waitUntil("a validator answers", () =>
        fetchJson(`${cluster.validators[1].http_url}/v1/status`),
      );
      const isLive = async () => {
        const newest = await page.locator("#blocks td button").first().textContent();
        return Number(newest.replaceAll(",", "")) > height + 10 && (await page.textContent("#chain-state")) === "Live";
      };
      await waitUntil("the explorer is live with later blocks", isLive, 0.9 * UPSTREAM_TIMEOUT_MS);
    } finally {
      cluster.signalValidators("SIGCONT", 1);
    }
  });
});
