// The account's unresolved actions, in IndexedDB. A write ends only once it is on disk, and every tab sees it.

/**
 * `target` is the client order id of an order or of the order to cancel, or the leverage to set. `sendTimeMs` is the
 * request's timestamp. `isAnswered` is set once the gateway has replied, so that no copy of the request is still on
 * its way.
 * @typedef {{kind: "order" | "cancel" | "leverage", key: string, symbol: string, target: string, description: string}} Action
 * @typedef {Action & {sendTimeMs: number, isAnswered?: boolean}} StoredAction
 */

const tableName = "actions";
// Release 0.5.0 stored unresolved orders in local storage, under keys with this prefix.
const localStoragePrefix = "unresolved-order:";

export class ActionStore {
  /** @type {Promise<IDBDatabase>} */
  #database;

  /** @param {string} name Names the chain and the account, since one address can serve several in turn. */
  constructor(name) {
    this.#database = new Promise((resolve, reject) => {
      const request = indexedDB.open(name);
      request.onupgradeneeded = () => {
        const table = request.result.createObjectStore(tableName, { keyPath: "key" });
        for (const [key, text] of Object.entries(localStorage)) {
          if (!key.startsWith(localStoragePrefix)) continue;
          const { id, terms, sendTimeMs } = JSON.parse(text);
          table.put({ kind: "order", key, symbol: "", target: id, description: `Order ${id} (${terms})`, sendTimeMs });
          table.transaction.addEventListener("complete", () => localStorage.removeItem(key));
        }
      };
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error);
    });
  }

  /** Oldest first. @returns {Promise<StoredAction[]>} */
  async readActions() {
    /** @type {StoredAction[]} */
    const actions = await this.#runTransaction("readonly", (table) => table.getAll());
    return actions.sort((left, right) => left.sendTimeMs - right.sendTimeMs);
  }

  /** Replaces the action with the same key, if any. @param {StoredAction} action */
  writeAction(action) {
    return this.#runTransaction("readwrite", (table) => table.put(action));
  }

  /** @param {string} key */
  removeAction(key) {
    return this.#runTransaction("readwrite", (table) => table.delete(key));
  }

  /** @type {(mode: IDBTransactionMode, start: (table: IDBObjectStore) => IDBRequest) => Promise<any>} */
  async #runTransaction(mode, start) {
    const transaction = (await this.#database).transaction(tableName, mode, { durability: "strict" });
    const request = start(transaction.objectStore(tableName));
    return new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
    });
  }
}
