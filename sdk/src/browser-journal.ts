// A journal for browsers, in IndexedDB. A Web Lock keeps a second tab from using it too.

import { TrellisError } from "./error.js";
import type { Journal, PaymentRecord } from "./journal.js";

const STORE = "payments";

export class BrowserJournal implements Journal {
  private constructor(
    private readonly database: IDBDatabase,
    private readonly unlock: () => void,
  ) {}

  static async open(name: string): Promise<BrowserJournal> {
    const unlock = await new Promise<() => void>((resolve, reject) => {
      const hold = (lock: Lock | null) => {
        if (!lock) throw new TrellisError("journal", `another tab is using the journal ${name}; close it`);
        return new Promise<void>((release) => resolve(release));
      };
      navigator.locks.request(`trellis/${name}`, { ifAvailable: true }, hold).catch(reject);
    });
    // Otherwise the browser may clear the journal when it is short of space. It may ask the user first, or refuse.
    void navigator.storage.persist?.();
    const opening = indexedDB.open(`trellis/${name}`, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    return new BrowserJournal(await result(opening), unlock);
  }

  async get(key: string): Promise<PaymentRecord | undefined> {
    return (await result(this.database.transaction(STORE).objectStore(STORE).get(key)))?.[1];
  }

  put(key: string, record: PaymentRecord): Promise<void> {
    return new Promise((resolve, reject) => {
      const transaction = this.database.transaction(STORE, "readwrite", { durability: "strict" });
      transaction.objectStore(STORE).put([key, record], key);
      transaction.oncomplete = () => resolve();
      transaction.onabort = () => reject(transaction.error);
    });
  }

  async unanswered(): Promise<[string, PaymentRecord][]> {
    return (await this.entries()).filter(([, record]) => !record.outcome);
  }

  entries(): Promise<[string, PaymentRecord][]> {
    return result(this.database.transaction(STORE).objectStore(STORE).getAll());
  }

  close(): void {
    this.database.close();
    this.unlock();
  }
}

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
