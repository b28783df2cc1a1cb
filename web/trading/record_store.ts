// An account's record in IndexedDB. One tab at a time holds it, so no tab can miss an action of another.
import { createRecord, isRecord } from "./account_record.js";

const tableName = "record";

function waitForRequest<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB failed"));
  });
}

/** Resolves once this tab has the lock `name`, which it keeps until the `release` that a later tab asks for has ended. */
function acquireLock(name: string, release: () => Promise<void>): Promise<void> {
  const channel = new BroadcastChannel(name);
  // The holder may not listen yet.
  const timer = setInterval(() => channel.postMessage("release"), 200);
  return new Promise((resolve) => {
    void navigator.locks.request(name, async () => {
      clearInterval(timer);
      channel.close();
      resolve();
      const requests = new BroadcastChannel(name);
      await new Promise((onRequest) => (requests.onmessage = onRequest));
      requests.close();
      await release();
    });
  });
}

export class RecordStore {
  record = createRecord();
  /** Another tab has the record now, and this one may no longer write it. */
  isReleased = false;
  /** The stored record was unreadable, and an empty one has replaced it. */
  wasDamaged = false;
  /** The last write failed, so no action can be sent. */
  hasWriteFailure = false;
  onRelease = (): void => {};
  private database: IDBDatabase | undefined;
  private lastWrite: Promise<unknown> = Promise.resolve();
  private nextWrite: Promise<void> | undefined;

  /** `name` names the chain and the account. */
  static async open(name: string): Promise<RecordStore> {
    const store = new RecordStore();
    await acquireLock(name, async () => {
      store.isReleased = true;
      store.onRelease();
      await store.lastWrite;
    });
    const request = indexedDB.open(`record/${name}`);
    request.onupgradeneeded = () => request.result.createObjectStore(tableName);
    store.database = await waitForRequest(request);
    const stored: unknown = await waitForRequest(store.database.transaction(tableName).objectStore(tableName).get(0));
    if (isRecord(stored)) store.record = stored;
    else store.wasDamaged = stored !== undefined;
    return store;
  }

  /** Resolves once the record, as it is now or later, is on disk. */
  saveRecord(): Promise<void> {
    if (this.isReleased) return Promise.reject(new Error("The account is open in another tab."));
    if (this.nextWrite === undefined) {
      this.nextWrite = this.lastWrite.then(() => this.writeRecord());
      this.lastWrite = this.nextWrite.then(
        () => (this.hasWriteFailure = false),
        () => (this.hasWriteFailure = true),
      );
    }
    return this.nextWrite;
  }

  private writeRecord(): Promise<void> {
    this.nextWrite = undefined;
    return new Promise((resolve, reject) => {
      const transaction = (this.database as IDBDatabase).transaction(tableName, "readwrite", { durability: "strict" });
      transaction.objectStore(tableName).put(this.record, 0);
      transaction.oncomplete = () => resolve();
      transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB aborted the write"));
    });
  }
}
