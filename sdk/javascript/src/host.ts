// What lies between an engine and the devices that share it: it begins the syncs, and does the waiting.
//
// Invariant: syncs are numbered as they begin, and one covers all the writes of those before it. So only
// the latest outcome is kept, and nothing queues for a tab that is frozen.

import { type Answer, type Call, type EngineCall, Pending, readAnswer, type Settings, type Synced } from "./calls.js";
import { CLOSED, DriftwoodError, type Failure, failureOf } from "./error.js";
import { utf8 } from "./values.js";

/** The addon, or an instance of the WebAssembly module. */
export interface Engine {
  send(id: number, call: Uint8Array): void;
  /** Lets go of what it holds, once its device is closed. */
  drop(): void;
}

export type OnAnswer = (id: number, message: Uint8Array) => void;

/** The id under which an engine says that a listener may have something new. */
const CHANGED = 0;
/** A longer timer would fire at once. */
const TIMER_MS_MAX = 2 ** 31 - 1;

/** Rung whenever a wait may be over. A waiter listens before it checks, so it misses no ring. */
class Bell {
  #ring = (): void => undefined;
  rung = this.#arm();

  ring(): void {
    this.#ring();
    this.rung = this.#arm();
  }

  #arm(): Promise<void> {
    return new Promise((resolve) => (this.#ring = resolve));
  }
}

export class Host {
  readonly #engine: Engine;
  readonly #pending = new Pending<Uint8Array>();
  readonly #changed = new Bell();
  readonly #synced = new Bell();
  #syncsUnasked = false;
  #syncsBegun = 0;
  #syncsWanted = 0;
  #latest: Synced | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #isClosing = false;
  #ending: Failure | undefined;

  constructor(start: (onAnswer: OnAnswer) => Engine) {
    this.#engine = start((id, answer) => {
      if (id === CHANGED) this.#changed.ring();
      else this.#pending.settle(id, { answer });
    });
  }

  async call(call: Call): Promise<Answer> {
    if ("open" in call) return this.#open(call.open);
    if ("close" in call) return this.#close();
    if ("sync" in call) return this.#syncAfter(this.#askForSync() - 1);
    if ("syncAfter" in call) return this.#syncAfter(call.syncAfter);
    if ("syncsEnded" in call) return { json: this.#latest?.number ?? 0 };
    if ("next" in call) return this.#next(call.next);
    const { rung } = this.#changed;
    const answer = await this.#ask(call);
    // A threshold that is not reached is answered only once it is worth asking again.
    if ("select" in call && call.select.isThreshold && (answer.json as { count: number }).count === 0) await rung;
    if ("subscribe" in call && answer.json === true) this.hurry();
    if ("unlisten" in call) this.#changed.ring();
    return answer;
  }

  /** Brings the next sync forward, if the device syncs unasked. */
  hurry(): void {
    if (this.#syncsUnasked) this.#askForSync();
  }

  /** Has each listener look again. */
  wakeListeners(): void {
    this.#changed.ring();
  }

  /** Fails every call, from those that wait on. */
  end(failure: Failure): void {
    if (this.#ending) return;
    this.#ending = failure;
    clearTimeout(this.#timer);
    this.#pending.end(failure);
    this.#engine.drop();
    this.#changed.ring();
    this.#synced.ring();
  }

  async #open(settings: Settings): Promise<Answer> {
    try {
      const answer = await this.#ask({ open: settings });
      this.#syncsUnasked = settings.syncIntervalMs > 0;
      this.hurry();
      return answer;
    } catch (error) {
      await this.#close();
      throw error;
    }
  }

  /** Earlier calls end first, but for syncs. */
  async #close(): Promise<Answer> {
    this.#syncsUnasked = false;
    const closed = this.#ask({ close: null });
    this.#isClosing = true;
    await closed.catch(() => undefined);
    this.end(CLOSED);
    return { json: null };
  }

  async #ask(call: EngineCall): Promise<Answer> {
    if (this.#isClosing) throw new DriftwoodError(CLOSED);
    const message = await this.#pending.ask((id) => {
      this.#engine.send(id, utf8(call));
    });
    return readAnswer(message);
  }

  async #next(listener: number): Promise<Answer> {
    for (;;) {
      const { rung } = this.#changed;
      const answer = await this.#ask({ poll: listener });
      if (answer.json !== null) return answer;
      await rung;
    }
  }

  async #syncAfter(number: number): Promise<Answer> {
    while (!this.#ending) {
      if (this.#latest && this.#latest.number > number) return { json: this.#latest };
      await this.#synced.rung;
    }
    throw new DriftwoodError(this.#ending);
  }

  /** Returns the number of the first sync to begin after this. */
  #askForSync(): number {
    const isIdle = this.#syncsBegun === (this.#latest?.number ?? 0);
    this.#syncsWanted = this.#syncsBegun + 1;
    if (isIdle) void this.#runSyncs();
    return this.#syncsWanted;
  }

  async #runSyncs(): Promise<void> {
    clearTimeout(this.#timer);
    let nextMs = TIMER_MS_MAX;
    while (this.#syncsBegun < this.#syncsWanted) {
      const number = ++this.#syncsBegun;
      const failed = (error: unknown) => ({ json: { error: failureOf(error), nextMs } });
      const outcome = (await this.#ask({ sync: null }).catch(failed)).json as Synced & { nextMs: number };
      if (this.#isClosing || this.#ending) return;
      [this.#latest, nextMs] = [{ ...outcome, number }, outcome.nextMs];
      this.#synced.ring();
    }
    if (!this.#syncsUnasked) return;
    this.#timer = setTimeout(this.hurry.bind(this), Math.min(nextMs, TIMER_MS_MAX));
    // Node is not kept running for this. A browser's timer is a number.
    if (typeof this.#timer === "object") this.#timer.unref();
  }
}
