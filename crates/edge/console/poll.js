// Asks again and again while its tab is visible, and knows how old its answer is.

import { redraw } from "./dom.js";

/** An answer is old once the next is this much overdue. A survey waits 3 s for a silent edge. */
const OVERDUE_MS = 5000;

/** @template Answer */
export class Poll {
  /** @type {Answer | null} The last answer. An error leaves it in place. */
  answer = null;
  /** @type {unknown} Why the last attempt failed. Only a success clears it. */
  error = null;
  #ask;
  #pauseMs;
  #controller = new AbortController();
  #answeredAt = 0;
  #dueAt = 0;
  /** @type {number | null} When the attempt that is under way began, or last made progress. */
  #waitingSince = null;

  /**
   * @param {(tookMs: number) => number} pauseMs How long to rest after an attempt.
   * @param {(signal: AbortSignal, progress: () => void) => Promise<Answer>} ask
   */
  constructor(pauseMs, ask) {
    this.#pauseMs = pauseMs;
    this.#ask = ask;
  }

  /** For how long the present attempt has heard nothing. */
  get waitedMs() {
    return this.#waitingSince === null ? 0 : Date.now() - this.#waitingSince;
  }

  get ageS() {
    return (Date.now() - this.#answeredAt) / 1000;
  }

  /** Whether the answer should no longer be taken for the present state. */
  get isOld() {
    return this.answer !== null && (this.error !== null || Date.now() > this.#dueAt + OVERDUE_MS);
  }

  /** Asks at once, and drops any answer that is on its way. */
  start() {
    this.stop();
    this.#controller = new AbortController();
    this.#run(this.#controller.signal);
  }

  /** The same, for another question, to which the last answer does not apply. */
  startAfresh() {
    [this.answer, this.error] = [null, null];
    this.start();
  }

  stop() {
    this.#controller.abort();
    this.#waitingSince = null;
  }

  /** @param {AbortSignal} signal */
  async #run(signal) {
    while (!signal.aborted) {
      const pauseMs = document.hidden ? 250 : await this.#attempt(signal);
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
    }
  }

  /**
   * @param {AbortSignal} signal
   * @returns {Promise<number>} How long to rest.
   */
  async #attempt(signal) {
    const began = (this.#waitingSince = Date.now());
    try {
      const answer = await this.#ask(signal, () => (this.#waitingSince = this.#dueAt = Date.now()));
      signal.throwIfAborted();
      [this.answer, this.error, this.#answeredAt] = [answer, null, Date.now()];
    } catch (error) {
      if (signal.aborted) return 0;
      this.error = error;
    }
    const pauseMs = this.#pauseMs(this.error ? 0 : Date.now() - began);
    [this.#waitingSince, this.#dueAt] = [null, Date.now() + pauseMs];
    // Apart from this loop, which a fault in drawing must not end.
    queueMicrotask(redraw);
    return pauseMs;
  }
}
