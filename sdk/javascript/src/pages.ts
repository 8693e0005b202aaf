// Reading a device's entries, some at a time.
//
// Firefox refuses an answer of over 256 MB, and one entry that cannot be read fails a whole answer. So a
// page that fails is halved, until it has one entry. If that fails twice, it is damaged.

import { result } from "./requests.js";
import { join } from "./values.js";
import type { Reply } from "./wasm.js";

const ENTRIES_MAX = 1024;
/** The next page has fewer entries if one is larger, and otherwise more. */
const BYTES = 16 << 20;

export class Pages {
  #after: IDBValidKey | undefined;
  #count = 64;

  /** The form of each entry of the next page, and then each key and value. `begin` gives a new transaction. */
  async next(begin: () => Promise<IDBObjectStore>): Promise<Reply & { json: { isLast: boolean } }> {
    const range = this.#after === undefined ? null : IDBKeyRange.lowerBound(this.#after, true);
    for (let failures = 0; ; ) {
      const [entries, count] = [await begin(), this.#count];
      const reading = failures < 2 ? result<unknown[]>(entries.getAll(range, count)).catch(() => undefined) : [];
      const [keys, values] = await Promise.all([result(entries.getAllKeys(range, count)), reading]);
      if (!values) {
        if (count === 1) failures += 1;
        this.#count = Math.ceil(count / 2);
        continue;
      }
      const fields = join(keys.flatMap((key, index) => [bytesOf(key), bytesOf(values[index])]));
      const forms = keys.map((_, index) => (values[index] instanceof ArrayBuffer ? "bare" : "checked"));
      this.#after = keys.at(-1);
      this.#count = fields.length > BYTES ? Math.ceil(count / 2) : Math.min(2 * count, ENTRIES_MAX);
      const json = { forms, isLast: keys.length < count };
      return { json, bytes: [fields] };
    }
  }
}

/** Storage version 11 stored buffers, and later ones store arrays. Anything else is damaged, and comes empty. */
function bytesOf(stored: unknown): Uint8Array {
  return stored instanceof Uint8Array ? stored : new Uint8Array(stored instanceof ArrayBuffer ? stored : []);
}
