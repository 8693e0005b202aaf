// The package in a browser. A page only posts calls to a worker, which all tabs of a device share.

import { type Answer, type Call, type Connection, Pending, type Settings } from "./calls.js";
import { type Device as Opened, opener } from "./device.js";
import { CLOSED, DriftwoodError, type Failure, invalid } from "./error.js";
import { holdLock, type ToPage, type ToWorker } from "./ports.js";
import type { Schema, Untyped } from "./types.js";

export { DriftwoodError, type ErrorKind } from "./error.js";
export type * from "./types.js";
export type Device<S extends Schema = Untyped> = Opened<S>;
export const Device = opener(connect);

const WORKER_ENDED: Failure = {
  kind: "Internal",
  message: "the device's worker has ended; a write that was under way may or may not be saved",
};
const NO_WORKER: Failure = {
  kind: "Unavailable",
  message: "cannot start Driftwood's worker; check that its script is served, and cached for use offline",
};

async function connect(settings: Settings): Promise<Connection> {
  if (typeof settings.name !== "string") throw invalid("in a browser a device needs the option `name`");
  if (!isSecureContext) throw invalid("a device needs a page on HTTPS, or on localhost");
  const tab = new Tab(settings);
  try {
    await tab.line().opened;
  } catch (error) {
    if (!(error instanceof DOMException && error.name === "SecurityError")) throw error;
    throw new DriftwoodError({ kind: "Storage", message: `this page may not use storage or workers: ${error.message}` });
  }
  return tab;
}

function portTo(worker: Worker): MessagePort {
  const { port1, port2 } = new MessageChannel();
  worker.postMessage(null, [port2]);
  return port1;
}

/** One page's hold on a device. If the worker ends, the next call starts another. */
class Tab implements Connection {
  readonly persistent: Promise<boolean>;
  generation = 0;
  version = "";
  readonly #settings: Settings;
  #line: Line | undefined;

  constructor(settings: Settings) {
    this.#settings = settings;
    const ask = async () => navigator.storage[settings.persist === false ? "persisted" : "persist"]();
    this.persistent = ask().catch(() => false);
  }

  line(): Line {
    return (this.#line ??= new Line(this.#settings, {
      onOpen: (version) => (this.version = version),
      onEnd: (hadOpened) => {
        this.#line = undefined;
        // A stream asks again after each rise, which must not go on for ever if no worker starts.
        if (hadOpened) this.generation += 1;
      },
    }));
  }

  async call(call: Call): Promise<Answer> {
    if ("close" in call) {
      await this.#line?.close();
      return { json: null };
    }
    const answer = await this.line().call(call);
    if ("setToken" in call) this.#settings.token = call.setToken;
    if ("setEdges" in call) this.#settings.edges = call.setEdges;
    return answer;
  }
}

/** A port to one worker. Each side holds a lock for as long as it lives, and waits for the other's. */
class Line {
  readonly opened: Promise<unknown>;
  readonly #pending = new Pending<Answer>();
  readonly #ended = new AbortController();
  readonly #port: MessagePort;

  constructor(settings: Settings, events: { onOpen(version: string): void; onEnd(hadOpened: boolean): void }) {
    // Bundlers find the worker only if each of these is written out. Pages with other SQL need another worker.
    const name = `driftwood ${JSON.stringify([settings.name, settings.app])}`;
    const worker =
      typeof SharedWorker === "function"
        ? new SharedWorker(new URL("./worker.js", import.meta.url), /* @vite-ignore */ { type: "module", name })
        : new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    const port = (this.#port = worker instanceof Worker ? portTo(worker) : worker.port);
    const { signal } = this.#ended;
    let hadOpened = false;
    signal.onabort = () => {
      events.onEnd(hadOpened);
      this.#pending.end(signal.reason as Failure);
      port.close();
      if (worker instanceof Worker) worker.terminate();
    };
    worker.onerror = () => {
      this.#ended.abort(NO_WORKER);
    };
    port.onmessage = ({ data }: MessageEvent<ToPage>) => {
      // It has started. Firefox would also tell of errors that do not end it.
      worker.onerror = null;
      if ("id" in data) this.#pending.settle(data.id, data);
      else this.#endWith(data.lock);
    };
    this.opened = holdLock(signal).then(async (lock) => {
      this.#post({ lock });
      try {
        events.onOpen((await this.#ask({ open: settings })).json as string);
        hadOpened = true;
      } catch (error) {
        this.#ended.abort(CLOSED);
        throw error;
      }
    });
    addEventListener("online", this.#post.bind(this, { isOnline: true }), { signal });
  }

  async call(call: Call): Promise<Answer> {
    await this.opened;
    return this.#ask(call);
  }

  async close(): Promise<void> {
    await this.call({ close: null }).catch(() => undefined);
    this.#ended.abort(CLOSED);
  }

  #ask(call: Call): Promise<Answer> {
    return this.#pending.ask((id) => {
      this.#post({ id, call });
    });
  }

  #post(message: ToWorker): void {
    this.#port.postMessage(message);
  }

  #endWith(lock: string): void {
    const end = () => {
      this.#ended.abort(WORKER_ENDED);
    };
    navigator.locks.request(lock, { mode: "shared", signal: this.#ended.signal }, end).catch(() => undefined);
  }
}
