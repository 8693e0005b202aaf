// A device's entries in IndexedDB.
//
// Invariant: a commit goes in only on top of the one that this worker has in memory, which the head names.
// So several workers may use one device, as when pages of two builds are open. The lock only spares them conflicts.

import type { Arrival, Holdings } from "./calls.js";
import { Pages } from "./pages.js";
import { countHolders, holdLock } from "./ports.js";
import { ended, result } from "./requests.js";
import { Session } from "./session.js";
import type { Reader } from "./values.js";
import type { Reply } from "./wasm.js";

const [ENTRIES, META, HEAD] = ["entries", "meta", "head"];
/** A worker that has the lock for longer is taken to be frozen. */
const LOCK_WAIT_MS = 4000;
/** Its transaction cannot be taken from it. So a call fails once it has waited this long in all. */
const WAIT_MS = 5000;

/** Storage version 11 had only the first two. */
interface Head {
  commit: string;
  /** The storage version of the entries. */
  version: number;
  /** Of their checksums. */
  sum?: string;
  /** The store's first commit. One that has been cleared and filled again has another. */
  origin?: string;
  session?: number | undefined;
}

export interface Commit {
  /** Whether to remove all entries first. */
  clears: boolean;
  deletes: number;
  version: number;
  sum: string;
}

/** Ends a request, which the module is told in this word. */
export class Refusal extends Error {
  declare readonly message: "full" | "overtaken" | "blocked";
}

export class Database {
  readonly session: Session;
  /** As the module has last told it. */
  undelivered = 0;
  /** That of the store which the first page had under an earlier worker. */
  readonly #earlierOrigin: string | undefined;
  readonly #name: string;
  readonly #open = new AbortController();
  /** The name of a lock that each worker of this device shares. */
  readonly #presence: Promise<string>;
  #connection: IDBDatabase | undefined;
  /** That of the commit which the module has in memory: `null` for an empty store, `undefined` before any. */
  #head: Head | null | undefined;
  /** The commit that the module is being given. */
  #reading: { head: Head | null; pages: Pages } | undefined;
  /** Chromium has found the store damaged, and emptied it. */
  #isDropped = false;
  /** Resolves when the last turn that was asked for has ended. */
  #turns = Promise.resolve();
  #blockedAtMs = -Infinity;
  #onLeave: (() => void)[] = [];

  constructor(name: string, arrival: Arrival | undefined) {
    this.#name = `driftwood ${name}`;
    this.#earlierOrigin = arrival?.origin;
    this.session = new Session(name, arrival?.session);
    this.#presence = holdLock(this.#open.signal, `driftwood workers of ${name}`);
  }

  get holdings(): Holdings {
    return { origin: this.#head?.origin, undelivered: this.undelivered };
  }

  /** Waits for a turn, which `leave` must end even if this fails. If the module's entries are outdated, it must `read`. */
  async enter(): Promise<Reply> {
    const [earlier, askedAtMs] = [this.#turns, performance.now()];
    let end = (): void => undefined;
    this.#turns = new Promise((resolve) => (end = resolve));
    await earlier;
    this.#onLeave.push(end);
    try {
      if (askedAtMs < this.#blockedAtMs) throw new Refusal("blocked");
      const beganMs = performance.now();
      const unlock = await this.#lock();
      this.#onLeave.push(unlock);
      return { json: await this.#news(WAIT_MS - Math.min(performance.now() - beganMs, LOCK_WAIT_MS)) };
    } catch (error) {
      if (error instanceof Refusal) throw error;
      // A connection can be lost without a word, so the next turn opens another.
      this.#disconnect();
      // On a full disk Chromium opens none. What is in memory can be read and uploaded all the same.
      if (this.#head) return { json: { isNew: false } };
      throw error;
    } finally {
      if (this.#open.signal.aborted) this.close();
    }
  }

  leave(): void {
    for (const step of this.#onLeave.splice(0)) step();
  }

  /** The next page of the entries that `enter` has announced. */
  async read(): Promise<Reply> {
    if (!this.#reading) throw new Error("no entries are to be read");
    const { head, pages } = this.#reading;
    const page = await pages.next(async () => (await this.#beginOn(head, "readonly")).objectStore(ENTRIES));
    if (page.json.isLast) [this.#head, this.#reading, this.#isDropped] = [head, undefined, false];
    return page;
  }

  /**
   * `fields` has the keys to delete, and then each key and value to put. It resolves once they are on the disk.
   * If it fails and has got there all the same, the next turn finds another head.
   */
  async commit(fields: Reader, { clears, deletes, version, sum }: Commit): Promise<void> {
    const commit = crypto.randomUUID();
    const next: Head = { commit, version, sum, origin: this.#head?.origin ?? commit, session: this.session.id };
    try {
      const transaction = await this.#beginOn(this.#head ?? null, "readwrite");
      const entries = transaction.objectStore(ENTRIES);
      // A view would be stored with all of its buffer.
      const take = () => fields.field().slice();
      try {
        if (clears) entries.clear();
        for (let deleted = 0; deleted < deletes; deleted++) entries.delete(take());
        while (fields.rest.length > 0) {
          const key = take();
          entries.put(take(), key);
        }
        transaction.objectStore(META).put(next, HEAD);
      } catch (error) {
        transaction.abort();
        throw error;
      }
      transaction.commit();
      await ended(transaction);
    } catch (error) {
      if (!(error instanceof DOMException && error.name === "QuotaExceededError")) throw error;
      // Firefox uses the next such transaction to free space, and lets it put nothing.
      await this.#beginOn(this.#head ?? null, "readwrite").then(ended).catch(() => undefined);
      throw new Refusal("full");
    }
    this.#head = next;
  }

  close(): void {
    this.#open.abort();
    this.session.end();
    this.#disconnect();
    this.leave();
  }

  #disconnect(): void {
    this.#connection?.close();
    this.#connection = undefined;
  }

  async #news(withinMs: number): Promise<object> {
    const [known, { head }] = [this.#head, await this.#begin("readonly", withinMs)];
    if (known !== undefined && head?.commit === known?.commit) return { isNew: false };
    await this.session.follow(head?.session, known === undefined);
    this.#reading = { head, pages: new Pages() };
    const origin = known === undefined ? this.#earlierOrigin : known?.origin;
    const isCleared = Boolean(origin ? origin !== head?.origin : known && !head);
    return { isNew: true, head, session: this.session.id, isCleared, isDropped: this.#isDropped };
  }

  async #beginOn(expected: Head | null, mode: IDBTransactionMode): Promise<IDBTransaction> {
    const { transaction, head } = await this.#begin(mode, WAIT_MS);
    if (head?.commit !== expected?.commit) throw new Refusal("overtaken");
    return transaction;
  }

  /** A transaction that has begun. If no other worker can be in its way, it waits for as long as the disk takes. */
  async #begin(mode: IDBTransactionMode, withinMs: number): Promise<{ transaction: IDBTransaction; head: Head | null }> {
    const transaction = (await this.#connect()).transaction([ENTRIES, META], mode, { durability: "strict" });
    const request = transaction.objectStore(META).get(HEAD) as IDBRequest<Head | undefined>;
    const head = await new Promise<Head | undefined>((resolve, reject) => {
      const giveUp = async () => {
        if ((await countHolders(await this.#presence)) < 2 || request.readyState === "done") return;
        this.#blockedAtMs = performance.now();
        reject(new Refusal("blocked"));
      };
      const timer = setTimeout(() => void giveUp().catch(reject), withinMs);
      result(request).then(resolve, reject).finally(clearTimeout.bind(null, timer));
    });
    return { transaction, head: head ?? null };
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

  async #connect(): Promise<IDBDatabase> {
    if (this.#connection) return this.#connection;
    const opening = indexedDB.open(this.#name, 1);
    opening.onupgradeneeded = (event) => {
      this.#isDropped ||= "dataLoss" in event && event.dataLoss === "total";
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
