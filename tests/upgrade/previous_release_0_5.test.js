// The data directories of release 0.5.0, killed under load, start on this release. write_sample.js made them.
import { cp } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { SharedGateway } from "../gateway/shared_gateway.js";
import * as sample from "./release_sample_testing.js";

sample.defineRestartTests("0.5.0");
sample.defineMigrationTest();
sample.defineStoredDataTests();
sample.defineStateFileTests();

test("a gateway with many accounts opens a copy of the gateway's data directory", async (context) => {
  const shared = await SharedGateway.create(sample.devnet);
  const directory = join(sample.devnet.directory, "gateway-10");
  await cp(join(directory, "data"), shared.getDataPath("old"), { recursive: true, dereference: true });
  await cp(join(directory, "trader.key"), shared.getKeyPath("old"));
  context.after(() => shared.stop());
  await shared.start();
  await sample.checkGatewayOrders(await shared.connectTo("old"));
});

test("the gateway remembers its orders, and trading goes on against an old resting order", async () => {
  await sample.checkGatewayTrading(await sample.startGateway());
});
