// The explorer in headless Chromium, while validators and the observer fail.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { GatewayDevnet } from "../gateway/gateway_devnet.js";
import { Devnet, waitUntil } from "../harness/devnet.js";
import { callOperator, fetchJson, waitForBlock } from "../harness/observations.js";
import { openPage, waitForRow, waitForText } from "./browser_testing.js";
import { runWithNode } from "./node_testing.js";

let cluster;
let observer;

before(async () => {
  const devnet = await Devnet.start(
    ...["--stakes", "1000,1000,1000,1000,1", "--traders", 2, "--markets", 2, "--proof-profile", "none"],
    ...["--epoch-blocks", 100, "--set-chain", "parameters.jail_after_blocks=200"],
  );
  const { validators, observers } = await devnet.readNodes();
  cluster = Object.assign(new GatewayDevnet(), { devnet, validators });
  [observer] = observers;
});

after(() => cluster?.stop());

const setFragment = (page, fragment) => page.evaluate((hash) => (location.hash = hash), fragment);
const readNewestListedHeight = (page) => page.locator("#blocks td button").first().textContent();

/** Answers the page's requests for blocks from `getBlocks()`, which is oldest first. */
function serveBlocks(page, getBlocks) {
  return page.route("**/v1/explorer/blocks?*", (route) => {
    const afterHeight = Number(new URL(route.request().url()).searchParams.get("after"));
    const blocks = getBlocks().filter((block) => block.height > afterHeight);
    return route.fulfill({ json: { blocks: blocks.reverse() } });
  });
}

function makeBlocks(count, getFields) {
  return Array.from({ length: count }, (_, index) => {
    const defaults = { hash: `aa${index}`, time_ms: 50 * index, proposer: index % 4, order_count: 10, output_count: 0 };
    return { height: index + 1, ...defaults, ...getFields(index) };
  });
}

test("W12: a link shows its own block, or an error", async () => {
  const height = await cluster.getHeight();
  const { outputs } = await waitUntil("the observer has the block", () =>
    fetchJson(`${observer.http_url}/v1/blocks/${height}/outputs`),
  );
  const page = await openPage(`${observer.http_url}/#block=2,0`);
  await waitForText(page, "block", (await waitForBlock(observer, 20)).hash);
  await setFragment(page, "block=twenty");
  await waitForText(page, "block-title", "Invalid link");
  await setFragment(page, `address=0x${outputs[0].stealth_address.toUpperCase()}`);
  assert.equal(await page.textContent("#block mark"), outputs[0].stealth_address);
  await setFragment(page, "block=0");
  await waitForText(page, "block", (await waitForBlock(observer, 0)).hash);
  assert.doesNotMatch(await page.textContent("#block"), /1970-|validator-/);

  await page.route("**/v1/**", (route) => route.abort());
  await setFragment(page, "block=7");
  await waitForText(page, "block", "The observer does not answer");
});

test("W12: a tap does not pause the list of blocks", async () => {
  const page = await openPage(observer.http_url, { hasTouch: true, isMobile: true });
  await page.locator("#blocks td.muted").first().tap({ force: true });
  const height = await readNewestListedHeight(page);
  await waitUntil("a newer block is listed", async () => (await readNewestListedHeight(page)) !== height);
});

test("W9: rates and statuses leave out the blocks before a halt", async () => {
  const page = await openPage(observer.http_url, { viewport: { width: 1280, height: 900 } });
  const getFields = (index) => (index < 100 ? {} : { time_ms: 60_000 + 50 * index, proposer: index % 3 });
  await serveBlocks(page, () => makeBlocks(130, getFields));
  await page.reload();
  await waitForRow(page, "validators", "validator-003", "No recent block");
  await waitForText(page, "summary", "Orders per second200Block interval50 ms");
  const cell = page.locator("#validators td", { hasText: "validator-003" });
  assert.ok(await cell.evaluate((element) => element.scrollWidth <= element.clientWidth), "W11: the name is cut off");
});

test("W13: another chain with the same id replaces the listed blocks", async () => {
  const page = await openPage(observer.http_url);
  let blocks = makeBlocks(100, () => ({}));
  await serveBlocks(page, () => blocks);
  await page.reload();
  await waitForRow(page, "blocks", "aa99");
  for (const count of [50, 52]) {
    blocks = makeBlocks(count, (index) => ({ hash: `${count}b${index}` }));
    await waitForRow(page, "blocks", `${count}b49`);
  }
});

test("W13: the last price is shown, however long ago it was set", async () => {
  const fetchMarket = async () => (await fetchJson(`${cluster.validators[0].http_url}/v1/markets`))?.markets[1];
  await waitUntil(
    "the observer has served the first prices",
    async () => (await fetchJson(`${observer.http_url}/v1/explorer/prices`))?.prices.length === 2,
  );
  const body = { prices: [{ market: 1, price_ticks: 40_123 }], hold: false };
  await waitUntil("the price has changed", async () => {
    await Promise.all(
      cluster.validators.map((validator) => callOperator(cluster.devnet, validator, "/v1/oracle", body)),
    );
    return (await fetchMarket())?.oracle_price_ticks === 40_123;
  });
  let height = await cluster.getHeight();
  for (let unpricedCount = 0; unpricedCount <= 240; ++unpricedCount) {
    if ((await waitForBlock(observer, ++height)).oracle_prices.some(({ market }) => market === 1)) unpricedCount = 0;
  }
  await waitForRow(await openPage(observer.http_url), "prices", (await fetchMarket()).name, "4,012.3");
});

test("W11: a validator with little stake is healthy, and a jailed one is listed", async () => {
  const page = await openPage(observer.http_url);
  await waitForRow(page, "validators", "validator-004", "Live");
  await cluster.devnet.runCommand("down", "--validator", 4);
  await waitForRow(page, "validators", "validator-004", "Jailed");
  await waitForText(page, "summary", "Validators4");
  await waitForRow(page, "validators", "validator-004", "Jailed");
});

test("W10: an observer that restarts in a halt shows the halt", async () => {
  await cluster.devnet.runCommand("down");
  await runWithNode("observer", observer.config_file, async () => {
    await waitUntil("the observer answers", () => fetchJson(`${observer.http_url}/v1/status`));
    await waitForText(await openPage(observer.http_url), "banner", /Chain halted.*since block [\d,]+/);
  });
});
