// What a page and its worker say to each other.

import type { Answer, Call } from "./calls.js";
import type { Failure } from "./error.js";

/** The name of a lock that the sender holds until it ends. A port does not say when its other side has gone. */
interface Life {
  lock: string;
}

export type ToWorker = Life | { isOnline: true } | { id: number; call: Call };
export type ToPage = Life | ({ id: number } & ({ answer: Answer } | { error: Failure }));

/** Takes a lock of a new name, and holds it until `signal`, or else for as long as this page or worker lives. */
export function holdLock(signal?: AbortSignal): Promise<string> {
  const name = `driftwood life ${crypto.randomUUID()}`;
  return new Promise((resolve, reject) => {
    const hold = () => {
      resolve(name);
      return new Promise((release) => {
        if (signal?.aborted) release(null);
        signal?.addEventListener("abort", release);
      });
    };
    navigator.locks.request(name, hold).catch(reject);
  });
}
