// The package in a browser. A page only posts calls to a worker, which all tabs of a device share.

import type { Answer, Call, Connection, Holdings, Settings } from "./calls.js";
import { type Device as Opened, opener } from "./device.js";
import { DriftwoodError, invalid } from "./error.js";
import { Line } from "./line.js";
import { countHolders, holdLock } from "./ports.js";
import { keepSession, recallSession } from "./session.js";
import type { Schema, Untyped } from "./types.js";

export { DriftwoodError, type ErrorKind } from "./error.js";
export type * from "./types.js";
export type Device<S extends Schema = Untyped> = Opened<S>;
export const Device = opener(connect);

async function connect(settings: Settings): Promise<Connection> {
  if (typeof settings.name !== "string") throw invalid("in a browser a device needs the option `name`");
  if (!isSecureContext) throw invalid("a device needs a page on HTTPS, or on localhost");
  const tab = new Tab(settings.name, settings);
  try {
    await tab.open();
  } catch (error) {
    tab.leave();
    if (!(error instanceof DOMException && error.name === "SecurityError")) throw error;
    throw new DriftwoodError({ kind: "Storage", message: `this page may not use storage or workers: ${error.message}` });
  }
  return tab;
}

/** One page's hold on a device. If the worker ends, the next call starts another. */
class Tab implements Connection {
  readonly persistent: Promise<boolean>;
  generation = 0;
  version = "";
  readonly #name: string;
  readonly #settings: Settings;
  readonly #left = new AbortController();
  #line: Line | undefined;
  #holdings: Holdings = { origin: undefined, undelivered: 0 };

  constructor(name: string, settings: Settings) {
    [this.#name, this.#settings] = [name, settings];
    const ask = async () => navigator.storage[settings.persist === false ? "persisted" : "persist"]();
    this.persistent = ask().catch(() => false);
  }

  async open(): Promise<void> {
    const pages = await holdLock(this.#left.signal, `driftwood pages of ${this.#name}`);
    await this.#join({ bringsToken: true, isAlone: (await countHolders(pages)) === 1 }).opened;
  }

  leave(): void {
    this.#left.abort();
  }

  async call(call: Call): Promise<Answer> {
    if ("close" in call) {
      await this.#line?.close();
      this.leave();
      return { json: null };
    }
    const answer = await (this.#line ?? this.#join({ bringsToken: false, isAlone: false })).call(call);
    this.#holdings = answer.holdings ?? this.#holdings;
    if ("setToken" in call) this.#settings.token = call.setToken;
    if ("setEdges" in call) this.#settings.edges = call.setEdges;
    return answer;
  }

  #join(how: { bringsToken: boolean; isAlone: boolean }): Line {
    const settings = { ...this.#settings, arrival: { ...how, ...this.#holdings, session: recallSession(this.#name) } };
    return (this.#line = new Line(settings, {
      onOpen: ({ json, session }) => {
        this.version = json as string;
        if (session !== undefined) keepSession(this.#name, session);
      },
      onEnd: (hadOpened) => {
        this.#line = undefined;
        // A stream asks again after each rise, which must not go on for ever if no worker starts.
        if (hadOpened) this.generation += 1;
      },
    }));
  }
}
