// Signs digests on worker threads, or on the calling thread if there are none.
import { once, setMaxListeners } from "node:events";
import { Worker } from "node:worker_threads";

import type { SigningKey } from "./crypto/schnorr.js";

// A slice is sent as one message and costs one pre-confirmation to verify, so larger ones raise the rate. On the event
// loop, though, a slice delays every reply.
const inlineSliceSize = 32;
const threadSliceSize = 128;

export class SigningPool {
  private workers: Worker[] = [];
  private idleWorkers: Worker[] = [];
  private isSigningInline = false;
  private readonly abortController = new AbortController();

  constructor(private readonly key: SigningKey) {}

  /** The most digests to pass to one call of `signDigests`. */
  get sliceSize(): number {
    return this.workers.length > 0 ? threadSliceSize : inlineSliceSize;
  }

  get hasCapacity(): boolean {
    return this.workers.length > 0 ? this.idleWorkers.length > 0 : !this.isSigningInline;
  }

  /** Resolves once every thread has built its tables, so the first orders do not expire while they wait for that. */
  async startThreads(threadCount: number): Promise<void> {
    this.abortController.signal.throwIfAborted();
    setMaxListeners(threadCount, this.abortController.signal);
    const script = new URL("signing-worker.js", import.meta.url);
    this.workers = Array.from(
      { length: threadCount },
      () => new Worker(script, { workerData: this.key.exportSecret() }),
    );
    this.idleWorkers = [...this.workers];
    await Promise.all(this.workers.map(() => this.signDigests([new Uint8Array(32), new Uint8Array(32)])));
  }

  /** Requires `hasCapacity`. */
  async signDigests(digests: Uint8Array[]): Promise<Uint8Array[]> {
    // Waking a thread takes longer than one signature.
    const worker = digests.length > 1 ? this.idleWorkers.pop() : undefined;
    if (worker === undefined) {
      // One call per turn of the event loop, so replies are read during a burst.
      this.isSigningInline = true;
      setImmediate(() => (this.isSigningInline = false));
      return digests.map((digest) => this.key.signDigest(digest));
    }
    worker.postMessage(digests);
    const { signal } = this.abortController;
    const [signatures] = (await once(worker, "message", { signal })) as [Uint8Array[]];
    this.idleWorkers.push(worker);
    return signatures;
  }

  /** Calls that wait for a thread reject. */
  close(): void {
    this.abortController.abort();
    for (const worker of this.workers) void worker.terminate();
  }
}
