// A device's entries in IndexedDB.
//
// Invariant: a commit goes in only on top of the one that this worker has in memory, which the head names.
// So several workers may use one device, as when pages of two builds are open. The lock only spares them conflicts.

import { join, type Reader } from "./values.js";
import type { Reply } from "./wasm.js";

const [ENTRIES, META, HEAD] = ["entries", "meta", "head"];
/** A worker that has the lock for longer is taken to be frozen. */
const LOCK_WAIT_MS = 5000;

interface Head {
  commit: string;
  /** The storage version of the entries. */
  version: number;
}

export class Database {
  readonly #name: string;
  #connection: IDBDatabase | undefined;
  /** The commit that the module has in memory: `null` for an empty store, `undefined` if none is known. */
  #commit: string | null | undefined;
  /** Resolves when the last turn that was asked for has ended. */
  #turns = Promise.resolve();
  #onLeave: (() => void)[] = [];
  #isClosed = false;

  constructor(name: string) {
    this.#name = `driftwood ${name}`;
  }

  /** Waits for a turn, which `leave` must end even if this fails. Gives all entries if the module's are outdated. */
  async enter(): Promise<Reply> {
    const earlier = this.#turns;
    let end = (): void => undefined;
    this.#turns = new Promise((resolve) => (end = resolve));
    await earlier;
    this.#onLeave.push(end);
    try {
      const unlock = await this.#lock();
      this.#onLeave.push(unlock);
      return await this.#refresh();
    } catch (error) {
      // A connection can be lost without a word, so the next turn opens another.
      this.#disconnect();
      throw error;
    } finally {
      if (this.#isClosed) this.close();
    }
  }

  leave(): void {
    for (const step of this.#onLeave.splice(0)) step();
  }

  /** `fields` has the keys to delete, and then each key and value to put. It resolves once they are on the disk. */
  async commit(
    fields: Reader,
    { deletes, version }: { deletes: number; version: number },
  ): Promise<"saved" | "full" | "overtaken"> {
    const [before, next] = [this.#commit, { commit: crypto.randomUUID(), version }];
    // Should this fail in an unknown way, what is stored has to be read again.
    this.#commit = undefined;
    const connection = await this.#open();
    const transaction = connection.transaction([ENTRIES, META], "readwrite", { durability: "strict" });
    const [entries, meta] = [transaction.objectStore(ENTRIES), transaction.objectStore(META)];
    const head = meta.get(HEAD) as IDBRequest<Head | undefined>;
    // A view would be stored with all of its buffer.
    const take = () => fields.field().slice().buffer;
    const isOnTop = () => (head.result?.commit ?? null) === before;
    head.onsuccess = () => {
      if (!isOnTop()) return;
      for (let deleted = 0; deleted < deletes; deleted++) entries.delete(take());
      while (fields.rest.length > 0) {
        const key = take();
        entries.put(take(), key);
      }
      meta.put(next satisfies Head, HEAD);
      transaction.commit();
    };
    try {
      await ended(transaction);
    } catch (error) {
      if (!(error instanceof DOMException && error.name === "QuotaExceededError")) throw error;
      // Firefox uses the next such transaction to free space, and lets it put nothing.
      await ended(connection.transaction([ENTRIES, META], "readwrite")).catch(() => undefined);
      this.#commit = before;
      return "full";
    }
    if (!isOnTop()) return "overtaken";
    this.#commit = next.commit;
    return "saved";
  }

  close(): void {
    this.#isClosed = true;
    this.#disconnect();
    this.leave();
  }

  #disconnect(): void {
    this.#connection?.close();
    this.#connection = undefined;
  }

  async #refresh(): Promise<Reply> {
    const transaction = (await this.#open()).transaction([ENTRIES, META]);
    const head = await result(transaction.objectStore(META).get(HEAD) as IDBRequest<Head | undefined>);
    const commit = head?.commit ?? null;
    if (commit === this.#commit) return { json: { isNew: false } };
    const entries = transaction.objectStore(ENTRIES);
    const [keys, values] = await Promise.all([result(entries.getAllKeys()), result(entries.getAll())]);
    const fields = keys.flatMap((key, index) => [key, values[index]] as ArrayBuffer[]);
    const bytes = [join(fields.map((field) => new Uint8Array(field)))];
    this.#commit = commit;
    return { json: { isNew: true, version: head?.version }, bytes };
  }

  /** Gives the function that unlocks. */
  #lock(): Promise<() => void> {
    return new Promise((resolve, reject) => {
      let isHeld = false;
      const hold = () => {
        isHeld = true;
        return new Promise<void>(resolve);
      };
      const waiting = new AbortController();
      const timer = setTimeout(waiting.abort.bind(waiting), LOCK_WAIT_MS);
      navigator.locks
        .request(this.#name, { signal: waiting.signal }, () => {
          clearTimeout(timer);
          return hold();
        })
        // It also fails if the lock is stolen from this worker, which then goes on without it.
        .catch(() => (isHeld ? undefined : navigator.locks.request(this.#name, { steal: true }, hold)))
        .catch(reject);
    });
  }

  async #open(): Promise<IDBDatabase> {
    if (this.#connection) return this.#connection;
    const opening = indexedDB.open(this.#name, 1);
    opening.onupgradeneeded = () => {
      for (const store of [ENTRIES, META]) opening.result.createObjectStore(store);
    };
    const connection = await result(opening);
    // The site's data is being cleared. The next turn finds an empty store, and so a new device.
    connection.onclose = connection.onversionchange = () => {
      connection.close();
      if (this.#connection === connection) this.#connection = undefined;
    };
    return (this.#connection = connection);
  }
}

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => {
      resolve(request.result);
    };
    request.onerror = () => {
      reject(request.error ?? new Error("a request has failed"));
    };
  });
}

function ended(transaction: IDBTransaction): Promise<unknown> {
  return new Promise((resolve, reject) => {
    transaction.oncomplete = resolve;
    transaction.onabort = () => {
      reject(transaction.error ?? new Error("a commit was aborted"));
    };
  });
}
