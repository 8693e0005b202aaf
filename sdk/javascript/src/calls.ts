// What a device asks of its engine. `sdk/engine/src/call.rs` has the same types.

import { DriftwoodError, type Failure } from "./error.js";
import type { Operation, Options, SyncReport } from "./types.js";
import { Reader, type Tagged } from "./values.js";

export type Settings = Options & { syncIntervalMs: number; arrival?: Arrival };

/** What a page knows of the store, in case that is cleared and its worker ends too. */
export interface Holdings {
  /** The store's first commit. */
  origin: string | undefined;
  /** How many of its writes no edge may have. */
  undelivered: number;
}

/** How a page comes to a device. */
export interface Arrival extends Holdings {
  /** It has called `open`, and has not only lost its worker. Otherwise the device's token and edges stand. */
  bringsToken: boolean;
  /** No other page has the device open. */
  isAlone: boolean;
  session: number | undefined;
}

export interface TaggedQuery {
  name: string;
  key: Tagged[];
  after?: Record<string, Tagged> | undefined;
  limit?: number | undefined;
}

export interface TaggedWrite {
  operation: Operation;
  variable: string;
  key: Tagged[];
  number: Tagged;
  columns: Record<string, Tagged>;
}

export type EngineCall =
  | { describe: string }
  | { open: Settings }
  | { close: null }
  | { sync: null }
  | { subscribe: string }
  | { unsubscribe: string }
  | { write: TaggedWrite[] }
  | { insertRow: TaggedWrite }
  | { undelivered: number }
  | { discard: number }
  | { rows: TaggedQuery }
  | { select: { sql: string; parameters: Tagged[]; isThreshold: boolean } }
  | { count: string }
  | { value: TaggedQuery }
  | { listen: string }
  | { poll: number }
  | { unlisten: number }
  | { status: null }
  | { setToken: string }
  | { setEdges: readonly string[] }
  | { today: null }
  | { setUtcOffset: number };

/** A host also waits: for a listener's next change, and for the end of a later sync than this one. */
export type Call = EngineCall | { next: number } | { syncsEnded: null } | { syncAfter: number };

export interface Answer {
  json: unknown;
  values?: Uint8Array;
  /** With a browser's answer to `open`. */
  session?: number | undefined;
  /** With each of a browser's other answers. */
  holdings?: Holdings;
}

/** The answer to `sync` and `syncAfter`. Syncs are numbered from 1. */
export type Synced = { number: number } & ({ report: SyncReport } | { error: Failure });

/** Where a device's calls go. They take effect in order. */
export interface Connection {
  /** After `signal` nobody awaits the answer. */
  call(call: Call, signal?: AbortSignal): Promise<Answer>;
  /** Rises whenever the engine is replaced, which forgets its listeners and its syncs. */
  readonly generation: number;
  readonly version: string;
  readonly persistent: Promise<boolean>;
}

/** Throws the error, if `message` has one. */
export function readAnswer(message: Uint8Array): Answer {
  const reader = new Reader(message);
  const head = reader.json() as { ok?: unknown; error?: Failure };
  if (head.error) throw new DriftwoodError(head.error);
  return { json: head.ok, values: reader.rest };
}

/** The calls that are still to be answered, by id. */
export class Pending<T> {
  readonly #waiting = new Map<number, { resolve: (answer: T) => void; reject: (error: Error) => void }>();
  #lastId = 0;
  #failure: Failure | undefined;

  /** Gives `send` a new id. */
  ask(send: (id: number) => void): Promise<T> {
    return new Promise((resolve, reject) => {
      if (this.#failure) throw new DriftwoodError(this.#failure);
      const id = (this.#lastId = (this.#lastId % 0xffff_ffff) + 1);
      this.#waiting.set(id, { resolve, reject });
      try {
        send(id);
      } catch (error) {
        this.#waiting.delete(id);
        throw error;
      }
    });
  }

  settle(id: number, outcome: { answer: T } | { error: Failure }): void {
    const waiting = this.#waiting.get(id);
    this.#waiting.delete(id);
    if ("error" in outcome) waiting?.reject(new DriftwoodError(outcome.error));
    else waiting?.resolve(outcome.answer);
  }

  /** Fails these calls, and all later ones. */
  end(error: Failure): void {
    this.#failure ??= error;
    for (const id of this.#waiting.keys()) this.settle(id, { error });
  }
}
