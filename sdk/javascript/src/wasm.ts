// The boundary with the WebAssembly module, whose side is `sdk/engine/src/browser/host.rs`.

import { type Commit, type Database, Refusal } from "./database.js";
import type { Fetch, Fetcher } from "./fetcher.js";
import type { Engine, OnAnswer } from "./host.js";
import { join, Reader, utf8 } from "./values.js";

/** What the module may ask for. */
type Request =
  | { do: "enter" | "page" }
  | { do: "leave"; undelivered: number }
  | ({ do: "commit" } & Commit)
  | { do: "sleep"; ms: number }
  | ({ do: "fetch" } & Fetch)
  | { do: "read"; id: number; ms: number }
  | { do: "abort"; id: number };

export interface Reply {
  json: unknown;
  bytes?: Uint8Array[];
}

interface Exports {
  memory: WebAssembly.Memory;
  allocate(length: number): number;
  call(id: number, at: number, length: number): void;
  reply(id: number, at: number, length: number): void;
}

interface Surroundings {
  database: Database;
  fetcher: Fetcher;
  onCrash(cause: string): void;
}

/** Without `surroundings` it can only describe a SQL file. */
export async function instantiate(
  module: WebAssembly.Module,
  surroundings?: Surroundings,
): Promise<(onAnswer: OnAnswer) => Engine> {
  let onAnswer: OnAnswer | undefined;
  let panic: string | undefined;
  // WebAssembly's integers arrive signed.
  const view = (at: number, length: number) => new Uint8Array(exports.memory.buffer, at >>> 0, length >>> 0);
  const give = (to: "call" | "reply", id: number, message: Uint8Array) => {
    if (!onAnswer) return;
    try {
      const at = exports.allocate(message.length);
      view(at, message.length).set(message);
      exports[to](id, at, message.length);
    } catch (error) {
      if (!surroundings) throw error;
      surroundings.onCrash(panic ?? String(error));
    }
  };
  const host = {
    on_answer: (id: number, at: number, length: number) => onAnswer?.(id >>> 0, view(at, length).slice()),
    on_request: (id: number, at: number, length: number) => {
      if (!surroundings) throw new Error("there is no device here");
      void serve(new Reader(view(at, length).slice()), surroundings)
        .catch((error: unknown): Reply => ({ json: error instanceof Refusal ? error.message : { failure: String(error) } }))
        .then(({ json, bytes }) => {
          if (id !== 0) give("reply", id, join([utf8(json)], bytes));
        });
    },
    on_panic: (at: number, length: number) => (panic = new TextDecoder().decode(view(at, length))),
    elapsed_ms: () => performance.now(),
    date_ms: () => Date.now(),
    random_u64: () => crypto.getRandomValues(new BigUint64Array(1))[0],
  };
  const exports = (await WebAssembly.instantiate(module, { host })).exports as unknown as Exports;
  return (listener) => {
    onAnswer = listener;
    const drop = () => {
      onAnswer = undefined;
      surroundings?.fetcher.abortAll();
      surroundings?.database.close();
    };
    return { send: give.bind(null, "call"), drop };
  };
}

async function serve(message: Reader, { database, fetcher }: Surroundings): Promise<Reply> {
  const request = message.json() as Request;
  switch (request.do) {
    case "enter":
      return database.enter();
    case "page":
      return database.read();
    case "commit":
      await database.commit(message, request);
      break;
    case "fetch":
      return fetcher.fetch(request, message.rest);
    case "read":
      return fetcher.read(request.id, request.ms);
    case "sleep":
      await new Promise((resolve) => setTimeout(resolve, request.ms));
      break;
    case "leave":
      database.undelivered = request.undelivered;
      database.leave();
      break;
    case "abort":
      fetcher.abort(request.id);
  }
  return { json: null };
}
