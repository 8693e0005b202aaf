// Asks again and again while a page is open, and not at all while its tab is hidden.

export class Poller {
  #loops = new Set();
  #onOutcome;

  /** `onOutcome` hears of every error, and gets null after every success. */
  constructor(onOutcome) {
    this.#onOutcome = onOutcome;
  }

  /** Returns a function that asks again at once, and drops any answer that is on its way. */
  every(periodMs, ask, show) {
    const loop = { round: 0, timer: null };
    const run = async () => {
      const round = ++loop.round;
      clearTimeout(loop.timer);
      try {
        const answer = document.hidden ? null : await ask();
        if (round !== loop.round) return;
        if (answer) show(answer);
        this.#onOutcome(null);
      } catch (error) {
        if (round !== loop.round) return;
        this.#onOutcome(error);
      }
      if (round === loop.round) loop.timer = setTimeout(run, periodMs);
    };
    this.#loops.add(loop);
    run();
    return run;
  }

  stop() {
    for (const loop of this.#loops) {
      loop.round = NaN;
      clearTimeout(loop.timer);
    }
  }
}
