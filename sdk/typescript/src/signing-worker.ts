// The body of one thread of a SigningPool. It answers each array of digests with their signatures.
import { parentPort, workerData } from "node:worker_threads";

import { SigningKey } from "./crypto/schnorr.js";

const key = new SigningKey(workerData as Uint8Array);
parentPort?.on("message", (digests: Uint8Array[]) =>
  parentPort?.postMessage(digests.map((digest) => key.signDigest(digest))),
);
