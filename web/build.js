// Writes the trading page's static files to the directory that the argument names. The SDK must be compiled.
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";

import { build } from "esbuild";

const [outputDirectory] = process.argv.slice(2);
const getSource = (path) => join(import.meta.dirname, path);

await rm(outputDirectory, { recursive: true, force: true });
await build({
  entryPoints: ["trading/main.ts", "trading/style.css"].map(getSource),
  outdir: outputDirectory,
  bundle: true,
  format: "esm",
  platform: "browser",
  target: "es2023",
  minify: true,
  sourcemap: true,
  legalComments: "linked",
  logLevel: "warning",
});
await cp(getSource("trading/index.html"), join(outputDirectory, "index.html"));
await cp(getSource("common/icon.svg"), join(outputDirectory, "icon.svg"));
