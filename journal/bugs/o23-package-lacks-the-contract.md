# O23: the packages lack the contract, and their program finds no page

**Found by** the release's tester (a model), who ran the packages outside the checkout.

**Symptom.** `tuvalo contract deploy` needs bytecode that only a checkout had. `devnet up --page` failed although the package holds the page. The upgrade steps name the changelog, which no package had.

**Cause.** The program looked for both in a build tree alone, and the packaging test ran only `tuvalo bench`.

**Fix.** The packages have the bytecode, the ABIs and the changelog. An installed program reads `share/tuvalo` under its prefix, and takes `anvil` from the `PATH`.
Shipping `anvil` was rejected: it is several times the package's size, and only a devnet uses it.

**Test.** "O23" in `tests/packaging/packaging.test.js`.
