// What a page and its worker say to each other.

import type { Answer, Call } from "./calls.js";
import type { Failure } from "./error.js";

/** The name of a lock that the sender holds until it ends. A port does not say when its other side has gone. */
interface Life {
  lock: string;
}

export type ToWorker = Life | { isOnline: true } | { id: number; call: Call };
/** `hasEnded` is the last word of a worker that ends itself. */
export type ToPage = Life | { hasEnded: true } | ({ id: number } & ({ answer: Answer } | { error: Failure }));

/** Shares a lock, by default of a new name, until `signal`, or else for as long as this page or worker lives. */
export function holdLock(signal?: AbortSignal, name = `driftwood life ${crypto.randomUUID()}`): Promise<string> {
  return new Promise((resolve, reject) => {
    const hold = () => {
      resolve(name);
      return new Promise((release) => {
        if (signal?.aborted) release(null);
        signal?.addEventListener("abort", release);
      });
    };
    navigator.locks.request(name, { mode: "shared" }, hold).catch(reject);
  });
}

export async function countHolders(name: string): Promise<number> {
  return ((await navigator.locks.query()).held ?? []).filter((it) => it.name === name).length;
}
