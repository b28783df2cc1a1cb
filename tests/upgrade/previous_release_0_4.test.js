// The data directories of release 0.4.0, killed under load, start on this release. write_sample.js made them.
import { test } from "node:test";

import * as sample from "./release_sample_testing.js";

sample.defineRestartTests("0.4.0");
sample.defineMigrationTest();
sample.defineStoredDataTests();
sample.defineStateFileTests();

test("the gateway remembers its orders, and trading goes on against an old resting order", async () => {
  await sample.checkGatewayTrading(await sample.startGateway());
});
