// HTTP for the sync loop. It only moves bytes: what to ask, and what to do on a failure, is the loop's.

import { nextTask } from "./values.js";
import type { Reply } from "./wasm.js";

/** What has arrived is handed over once it is this much, even if more is waiting. */
const READ_BYTES_MAX = 1 << 20;

export interface Fetch {
  url: string;
  method: "GET" | "POST";
  headers: [string, string][];
  /** How long the head of the response may take. */
  ms: number;
}

interface Open {
  controller: AbortController;
  reader?: ReadableStreamDefaultReader<Uint8Array> | undefined;
  /** A read that has begun, and has not been handed over. */
  reading?: Promise<ReadableStreamReadResult<Uint8Array>> | undefined;
}

export class Fetcher {
  readonly #open = new Map<number, Open>();
  #lastId = 0;

  async fetch({ url, method, headers, ms }: Fetch, content: Uint8Array): Promise<Reply> {
    const id = ++this.#lastId;
    const open: Open = { controller: new AbortController() };
    this.#open.set(id, open);
    return this.#within(id, ms, async () => {
      const body = method === "POST" ? (content as Uint8Array<ArrayBuffer>) : null;
      const { signal } = open.controller;
      const response = await fetch(url, { method, headers, body, signal, credentials: "omit", redirect: "error" });
      open.reader = response.body?.getReader();
      const seen = [...response.headers];
      const headBytes = seen.flat().join("\r\n").length + "HTTP/1.1 200".length;
      return { json: { id, status: response.status, headers: Object.fromEntries(seen), headBytes } };
    });
  }

  /** All that has arrived, which is nothing only at the body's end. */
  async read(id: number, ms: number): Promise<Reply> {
    const open = this.#open.get(id);
    return this.#within(id, ms, async () => {
      if (!open) throw new Error("the request has ended");
      const bytes: Uint8Array[] = [];
      for (let length = 0; open.reader && length < READ_BYTES_MAX; ) {
        open.reading ??= open.reader.read();
        // Only the first bytes are waited for. A failure after them is told by the next read.
        const ready = length > 0 ? Promise.race([open.reading.catch(() => undefined), nextTask()]) : open.reading;
        const read = await ready;
        if (!read || read.done) break;
        open.reading = undefined;
        bytes.push(read.value);
        length += read.value.length;
      }
      return { json: {}, bytes };
    });
  }

  abort(id: number): void {
    this.#open.get(id)?.controller.abort();
    this.#open.delete(id);
  }

  abortAll(): void {
    for (const id of this.#open.keys()) this.abort(id);
  }

  /** Ends the request `id` if `step` fails, or takes longer than `ms`. */
  async #within(id: number, ms: number, step: () => Promise<Reply>): Promise<Reply> {
    const timer = setTimeout(this.abort.bind(this, id), ms);
    try {
      return await step();
    } catch (error) {
      const hasTimedOut = !this.#open.has(id);
      this.abort(id);
      // A page is not told why, lest it probe the network.
      const causes = "no network, or an edge whose certificate or --allow-origin does not suit this page";
      const failure = hasTimedOut ? "timed out" : `${String(error)}: ${causes}`;
      return { json: { failure, hasTimedOut, isOffline: !navigator.onLine } };
    } finally {
      clearTimeout(timer);
    }
  }
}
