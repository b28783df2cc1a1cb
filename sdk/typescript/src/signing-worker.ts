// The body of one thread of a SigningPool. It answers concatenated digests with their concatenated signatures.
import { parentPort, workerData } from "node:worker_threads";

import { concatBytes } from "@noble/hashes/utils.js";

import { splitBytes } from "./bytes.js";
import { SigningKey } from "./crypto/schnorr.js";

const key = new SigningKey(workerData as Uint8Array);
parentPort?.on("message", (digests: Uint8Array) =>
  parentPort?.postMessage(concatBytes(...splitBytes(digests, 32).map((digest) => key.signDigest(digest)))),
);
