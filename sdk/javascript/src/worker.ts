// The worker that runs a device. As a shared worker it serves every tab, and none of them holds anything up.

import type { Answer, Call, Settings } from "./calls.js";
import { Database } from "./database.js";
import { CLOSED, DriftwoodError, failureOf } from "./error.js";
import { Fetcher } from "./fetcher.js";
import { Host } from "./host.js";
import { holdLock, type ToPage, type ToWorker } from "./ports.js";
import { instantiate } from "./wasm.js";

const MINUTE_MS = 60_000;

interface Shared {
  host: Host;
  opened: Answer;
  database: Database;
  edges: string;
}

const life = holdLock();
const tabs = new Set<Tab>();
let shared: Shared | undefined;
let compiled: WebAssembly.Module | undefined;
/** Tabs open and close the device one after another. */
let comingsAndGoings: Promise<unknown> = Promise.resolve();

function inTurn<T>(step: () => Promise<T>): Promise<T> {
  const done = comingsAndGoings.then(step);
  comingsAndGoings = done.catch(() => undefined);
  return done;
}

async function compile(): Promise<WebAssembly.Module> {
  try {
    const response = await fetch(new URL("./driftwood.wasm", import.meta.url));
    const canStream = response.headers.get("content-type") === "application/wasm";
    return await (canStream ? WebAssembly.compileStreaming(response) : WebAssembly.compile(await response.arrayBuffer()));
  } catch (error) {
    const message = `cannot load driftwood.wasm; check that it is served, and cached for use offline (${String(error)})`;
    throw new DriftwoodError({ kind: "Unavailable", message });
  }
}

async function start(settings: Settings): Promise<Shared> {
  const module = (compiled ??= await compile());
  const [database, fetcher] = [new Database(settings.name ?? "", settings.arrival), new Fetcher()];
  // A module that has trapped is beyond use. The tabs start another worker, from what is stored.
  const onCrash = (cause: string) => {
    host.end({ kind: "Internal", message: `Driftwood has failed; writes are kept, and please report it: ${cause}` });
    setTimeout(() => {
      for (const tab of tabs) tab.post({ hasEnded: true });
      close();
    });
  };
  const host: Host = new Host(await instantiate(module, { database, fetcher, onCrash }));
  return { host, opened: await host.call({ open: settings }), database, edges: JSON.stringify(settings.edges) };
}

class Tab {
  readonly #port: MessagePort;
  readonly #listeners = new Set<number>();

  constructor(port: MessagePort) {
    this.#port = port;
    void life.then((lock) => {
      this.post({ lock });
      port.onmessage = ({ data }: MessageEvent<ToWorker>) => {
        if ("id" in data) void this.#reply(data.id, data.call);
        else if ("lock" in data) void navigator.locks.request(data.lock, () => inTurn(() => this.#leave()));
        else shared?.host.hurry();
      };
    });
  }

  async #reply(id: number, call: Call): Promise<void> {
    try {
      const answer = await this.#answer(call);
      this.post({ id, answer }, answer.values ? [answer.values.buffer] : []);
    } catch (error) {
      this.post({ id, error: failureOf(error) });
    }
  }

  async #answer(call: Call): Promise<Answer> {
    if ("open" in call) return inTurn(() => this.#join(call.open));
    if ("close" in call) return inTurn(() => this.#leave());
    if (!shared || !tabs.has(this)) throw new DriftwoodError(CLOSED);
    if ("unlisten" in call) this.#listeners.delete(call.unlisten);
    if ("setEdges" in call) shared.edges = "";
    const { host, database } = shared;
    const answer = await host.call(call);
    if ("listen" in call) this.#listeners.add(answer.json as number);
    return { ...answer, holdings: database.holdings };
  }

  /** A later tab brings its token and its edges. The other settings stay the first one's. */
  async #join(settings: Settings): Promise<Answer> {
    if (shared && settings.arrival?.bringsToken) {
      await shared.host.call({ setToken: settings.token });
      const edges = JSON.stringify(settings.edges);
      if (edges !== shared.edges) await shared.host.call({ setEdges: settings.edges });
      shared.edges = edges;
      shared.host.hurry();
    }
    shared ??= await start(settings);
    tabs.add(this);
    return { json: shared.opened.json, session: shared.database.session.id };
  }

  async #leave(): Promise<Answer> {
    if (shared && tabs.has(this)) {
      const { host } = shared;
      // Any call waits for the tab's earlier ones, so that their answers are posted first.
      await host.call({ status: null }).catch(() => undefined);
      await Promise.allSettled(Array.from(this.#listeners, (id) => host.call({ unlisten: id })));
      tabs.delete(this);
      if (tabs.size === 0) {
        shared = undefined;
        await host.call({ close: null });
      }
    }
    return { json: null };
  }

  post(message: ToPage, transfer: Transferable[] = []): void {
    this.#port.postMessage(message, transfer);
  }
}

/** Every zone's midnight begins a minute. This also brings in what other workers have committed. */
function watchMinutes(): void {
  shared?.host.wakeListeners();
  setTimeout(watchMinutes, MINUTE_MS - (Date.now() % MINUTE_MS));
}

watchMinutes();
// A shared worker is given a port by each `connect`, and a dedicated one by its page's one message.
for (const event of ["connect", "message"]) {
  addEventListener(event, (it) => (it as MessageEvent).ports.map((port) => new Tab(port)));
}
