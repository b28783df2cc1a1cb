// The audit recomputes maker protection, and pegged, expiring, attached and trailing orders, on a running chain.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { Devnet, runTuvalo } from "../harness/devnet.js";

test("the audit recomputes a cascade with extended orders in atomic bundles", async (context) => {
  const size = ["--validators=1", "--observers=0", "--proof-profile=none", "--traders=200", "--markets=4"];
  const devnet = await Devnet.start(...size);
  context.after(() => devnet.stop());
  const files = ["--devnet", devnet.directory, "--history", join(devnet.scratchDirectory, "history")];
  const flow = ["--profile=cascade", "--rate=1500", "--duration=8", "--cancel-all-rate=5", "--dead-man-rate=2"];
  await runTuvalo("load", ...files, ...flow, "--extended-order-percent=40", "--atomic-bundles", "--drain-timeout=120");
  const report = await runTuvalo("check", "--strict", ...files);
  assert.match(report, /check passed/);
  for (const name of ["extended_orders", "protection_trips", "triggers_fired"])
    assert.match(report, new RegExp(`${name}\\W+[1-9]`));
});
