// Signs digests on worker threads, or on the calling thread if there are none.
import { once } from "node:events";
import { Worker } from "node:worker_threads";

import { concatBytes } from "@noble/hashes/utils.js";

import { splitBytes } from "./bytes.js";
import { signatureBackend } from "./crypto/schnorr.js";
import type { SigningKey } from "./crypto/schnorr.js";

// The event loop cannot seal and verify what more threads would sign, so their orders would only age towards expiry.
export const maxSigningThreadCount = 4;
// A slice is sent as one message and costs one pre-confirmation to verify, so larger ones raise the rate. They also
// delay their first order and every reply, so only a long queue gets them.
const minSliceSize = 32;
const minSliceCount = 16;

export class SigningPool {
  /** The most calls of `signDigests` to have in progress. */
  readonly maxSliceCount: number;
  private readonly maxSliceSize: number;
  private workers: Worker[] = [];
  private idleWorkers: Worker[] = [];
  private readonly abortController = new AbortController();

  constructor(
    private readonly key: SigningKey,
    private readonly threadCount: number,
  ) {
    const portableSliceSize = threadCount === 0 ? minSliceSize : 128;
    this.maxSliceSize = signatureBackend === "native" ? 256 : portableSliceSize;
    this.maxSliceCount = Math.max(threadCount, 1);
  }

  /** The most digests to pass to the next call of `signDigests`. */
  getSliceSize(queuedCount: number): number {
    return Math.min(Math.max(Math.ceil(queuedCount / minSliceCount), minSliceSize), this.maxSliceSize);
  }

  /** Resolves once every thread has built its tables, so the first orders do not expire while they wait for that. */
  async startThreads(): Promise<void> {
    this.abortController.signal.throwIfAborted();
    const script = new URL("signing-worker.js", import.meta.url);
    const workerData = this.key.exportSecret();
    this.workers = Array.from({ length: this.threadCount }, () => new Worker(script, { workerData }));
    await Promise.all(this.workers.map((worker) => this.signOnWorker(worker, [])));
  }

  async signDigests(digests: Uint8Array[]): Promise<Uint8Array[]> {
    // A single order is not worth the latency of waking a thread.
    const worker = digests.length > 1 ? this.idleWorkers.pop() : undefined;
    if (worker === undefined) return digests.map((digest) => this.key.signDigest(digest));
    return this.signOnWorker(worker, digests);
  }

  /** Calls that wait for a thread reject. */
  close(): void {
    this.abortController.abort();
    for (const worker of this.workers) void worker.terminate();
  }

  private async signOnWorker(worker: Worker, digests: Uint8Array[]): Promise<Uint8Array[]> {
    worker.postMessage(concatBytes(...digests));
    const [signatures] = (await once(worker, "message", { signal: this.abortController.signal })) as [Uint8Array];
    this.idleWorkers.push(worker);
    return splitBytes(signatures, 64);
  }
}
