// What tells a device that it is in the same run of the same browser, and so may keep its writer.
//
// A copy of a profile takes along all that is stored, so only what lives in memory can vouch for a store. A
// store names a *session*, and a worker carries that on only if another worker has it, or its own page had.

import { countHolders, holdLock } from "./ports.js";

/** A page hands its sessions to the next in its tab. A restored tab would find them too, but later than this. */
const HANDOVER_MS = 30_000;

/** This page's, by the device's name. */
const sessions = new Map<string, number>();

/** In a page: the session that it, or the page before it, had with this device. */
export function recallSession(name: string): number | undefined {
  try {
    const [session, leftAtMs] = JSON.parse(sessionStorage.getItem(keyOf(name)) ?? "[]") as [number?, number?];
    sessionStorage.removeItem(keyOf(name));
    if (session !== undefined && Math.abs(Date.now() - Number(leftAtMs)) < HANDOVER_MS) keepSession(name, session);
  } catch {
    // Without that storage each load takes a new writer, which loses nothing.
  }
  return sessions.get(name);
}

export function keepSession(name: string, session: number): void {
  sessions.set(name, session);
  addEventListener("pagehide", handOver);
}

function handOver(): void {
  try {
    for (const [name, session] of sessions) sessionStorage.setItem(keyOf(name), JSON.stringify([session, Date.now()]));
  } catch {
    // As in `recallSession`.
  }
}

function keyOf(name: string): string {
  return `driftwood ${name}`;
}

function randomId(): number {
  return crypto.getRandomValues(new Uint8Array(6)).reduce((id, byte) => id * 256 + byte);
}

/** A worker's. */
export class Session {
  id: number | undefined;
  readonly #name: string;
  readonly #recalled: number | undefined;
  #held = new AbortController();

  constructor(name: string, recalled: number | undefined) {
    [this.#name, this.#recalled] = [name, recalled];
  }

  /** Takes up the `stored` session if it can be vouched for. One that has appeared under a running worker can. */
  async follow(stored: number | undefined, isFirstSight: boolean): Promise<void> {
    const isKnown = async (id: number) => id === this.#recalled || (await countHolders(this.#lock(id))) > 0;
    const isVouched = stored !== undefined && (!isFirstSight || (await isKnown(stored)));
    const id = isVouched ? stored : (this.id ?? randomId());
    if (id === this.id) return;
    const before = this.#held;
    await holdLock((this.#held = new AbortController()).signal, this.#lock(id));
    before.abort();
    this.id = id;
  }

  end(): void {
    this.#held.abort();
  }

  #lock(id: number): string {
    return `driftwood session ${String(id)} ${this.#name}`;
  }
}
