// A page's line to a device's worker.
//
// It asks for the shared worker, and starts one of its own if that will not do. Such workers still share the device.

import { type Answer, type Call, Pending, type Settings } from "./calls.js";
import { CLOSED, DriftwoodError, type Failure } from "./error.js";
import { countHolders, holdLock, type ToPage, type ToWorker } from "./ports.js";

/** A shared worker that has not greeted by then may have died, or Chromium may reach it through a blocked tab. */
const GREETING_MS = 5000;

const WORKER_ENDED: Failure = {
  kind: "Internal",
  message: "the device's worker has ended; a write that was under way may or may not be saved",
};
const NO_WORKER: Failure = {
  kind: "Unavailable",
  message: "cannot start Driftwood's worker; check that its script is served, and cached for use offline",
};

interface Greeted {
  port: MessagePort;
  /** The lock that a shared worker holds for as long as it lives. A page's own ends only with the page. */
  lock?: string;
}

interface Events {
  onOpen(answer: Answer): void;
  onEnd(hadOpened: boolean): void;
}

export class Line {
  readonly opened: Promise<unknown>;
  readonly #pending = new Pending<Answer>();
  readonly #ended = new AbortController();
  #port: MessagePort | undefined;

  constructor(settings: Settings, events: Events) {
    const { signal } = this.#ended;
    let hadOpened = false;
    signal.onabort = () => {
      events.onEnd(hadOpened);
      this.#pending.end(signal.reason as Failure);
    };
    this.opened = this.#open(settings).then(
      (answer) => {
        events.onOpen(answer);
        hadOpened = true;
      },
      (error: unknown) => {
        this.#ended.abort(CLOSED);
        throw error;
      },
    );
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

  async #open(settings: Settings): Promise<Answer> {
    const { signal } = this.#ended;
    const end = this.#ended.abort.bind(this.#ended, WORKER_ENDED);
    // Pages with other SQL need another worker.
    const { port, lock } = await reachWorker(`driftwood ${JSON.stringify([settings.name, settings.app])}`, signal);
    this.#port = port;
    port.onmessage = ({ data }: MessageEvent<ToPage>) => {
      if ("id" in data) this.#pending.settle(data.id, data);
      else end();
    };
    if (lock !== undefined) {
      navigator.locks.request(lock, { signal }, end).catch(() => undefined);
      this.#post({ lock: await holdLock(signal) });
    }
    return this.#ask({ open: settings });
  }

  #ask(call: Call): Promise<Answer> {
    return this.#pending.ask((id) => {
      this.#post({ id, call });
    });
  }

  #post(message: ToWorker): void {
    this.#port?.postMessage(message);
  }
}

/** The first worker to greet. It is let go of at `signal`, and any other at once. */
async function reachWorker(name: string, signal: AbortSignal): Promise<Greeted> {
  if (typeof SharedWorker !== "function") return startOwn(signal);
  const [shared, own] = [new AbortController(), new AbortController()];
  signal.addEventListener("abort", shared.abort.bind(shared));
  signal.addEventListener("abort", own.abort.bind(own));
  const sharing = reachShared(name, shared.signal);
  const inTime = await Promise.race([sharing, new Promise<void>((resolve) => setTimeout(resolve, GREETING_MS))]);
  if (inTime) return inTime;
  const starting = startOwn(own.signal);
  const greeted = await Promise.race([starting, sharing.then((it) => it ?? starting)]);
  (greeted.lock === undefined ? shared : own).abort();
  return greeted;
}

/** Gives none if the two cannot watch each other's locks, as when the site has been cleared since either began. */
async function reachShared(name: string, signal: AbortSignal): Promise<Greeted | undefined> {
  // Bundlers find the worker only if this is written out.
  const worker = new SharedWorker(new URL("./worker.js", import.meta.url), /* @vite-ignore */ { type: "module", name });
  const lock = await greeting(worker, worker.port, signal);
  return (await countHolders(lock)) > 0 ? { port: worker.port, lock } : undefined;
}

async function startOwn(signal: AbortSignal): Promise<Greeted> {
  const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  const { port1, port2 } = new MessageChannel();
  worker.postMessage(null, [port2]);
  signal.addEventListener("abort", worker.terminate.bind(worker));
  await greeting(worker, port1, signal);
  return { port: port1 };
}

/** The name of the worker's lock. */
function greeting(worker: AbstractWorker, port: MessagePort, signal: AbortSignal): Promise<string> {
  signal.addEventListener("abort", port.close.bind(port));
  return new Promise((resolve, reject) => {
    worker.onerror = reject.bind(null, new DriftwoodError(NO_WORKER));
    port.onmessage = ({ data }: MessageEvent<{ lock: string }>) => {
      // It has started. Firefox would also tell of errors that do not end it.
      worker.onerror = null;
      resolve(data.lock);
    };
  });
}
