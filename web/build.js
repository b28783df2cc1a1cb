// Writes the trading page's static files to the directory that the argument names. The SDK must be compiled.
import { cp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";

import { build } from "esbuild";

const [outputDirectory] = process.argv.slice(2);
const getSource = (path) => join(import.meta.dirname, path);

await rm(outputDirectory, { recursive: true, force: true });
const { metafile } = await build({
  entryPoints: ["trading/main.ts", "trading/style.css"].map(getSource),
  outdir: outputDirectory,
  bundle: true,
  format: "esm",
  platform: "browser",
  target: "es2023",
  minify: true,
  sourcemap: true,
  legalComments: "none",
  metafile: true,
  logLevel: "warning",
});
await cp(getSource("trading/index.html"), join(outputDirectory, "index.html"));
await cp(getSource("common/icon.svg"), join(outputDirectory, "icon.svg"));

// The bundled packages' licences require their text in every copy.
const packageDirectories = new Set(
  Object.keys(metafile.inputs).flatMap((path) => /^.*node_modules\/(@[^/]+\/)?[^/]+/.exec(path)?.[0] ?? []),
);
const formatLicense = async (directory) =>
  `${directory.split("node_modules/").at(-1)}\n\n${await readFile(join(directory, "LICENSE"), "utf8")}`;
const licenses = await Promise.all([...packageDirectories].sort().map(formatLicense));
await writeFile(join(outputDirectory, "licenses.txt"), [...new Set(licenses)].join("\n"));
