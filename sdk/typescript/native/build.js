// Compiles addon.c into dist/, with the headers of the running Node.js and the system's libsecp256k1.
import { execFileSync } from "node:child_process";
import { join } from "node:path";

if (process.platform === "linux") {
  const headerDirectory = join(process.execPath, "../../include/node");
  // With `-z now`, a runtime that exports no OpenSSL fails to load the addon, where it would otherwise abort in a call.
  const flags = ["-O2", "-Wall", "-Wextra", "-shared", "-fPIC", "-s", "-Wl,-z,now", "-isystem", headerDirectory];
  execFileSync("cc", [...flags, "addon.c", "-lsecp256k1", "-o", "../dist/addon.node"], {
    cwd: import.meta.dirname,
    stdio: "inherit",
  });
}
