// Writes the trading page's static files to the directory that the argument names. The SDK must be compiled.
import { createHash } from "node:crypto";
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
await cp(getSource("common/icon.svg"), join(outputDirectory, "icon.svg"));

// A reload revalidates only the document, so the URL of each other file changes with its content.
let html = await readFile(getSource("trading/index.html"), "utf8");
for (const name of ["main.js", "style.css", "icon.svg"]) {
  const hash = createHash("sha256").update(await readFile(join(outputDirectory, name)));
  html = html.replaceAll(`"${name}"`, `"${name}?${hash.digest("hex").slice(0, 16)}"`);
}
await writeFile(join(outputDirectory, "index.html"), html);

// The bundled packages' licences require their text in every copy.
const packageDirectories = new Set(
  Object.keys(metafile.inputs).flatMap((path) => /^.*node_modules\/(@[^/]+\/)?[^/]+/.exec(path)?.[0] ?? []),
);
const formatLicense = async (directory) =>
  `${directory.split("node_modules/").at(-1)}\n\n${await readFile(join(directory, "LICENSE"), "utf8")}`;
const licenses = await Promise.all([...packageDirectories].sort().map(formatLicense));
await writeFile(join(outputDirectory, "licenses.txt"), [...new Set(licenses)].join("\n"));
