// What follows from one survey after another: rates, and how long each edge lags.
//
// An edge's lag is the time since the furthest edge had more than it has now. That needs no
// edge's clock, and is as fine as surveys are frequent.

import { difference, growth } from "./format.js";

/** @import { Api } from "./api.js" */
/** @import { Count } from "./format.js" */
/** @typedef {{ lag: number, syncRate: number | null, gossipRate: number | null }} EdgeTrend */
/** @typedef {"lag" | "syncRate" | "updateRate"} Figure */
/** @typedef {{ time: number } & Api["Progress"] & Partial<Record<Figure, number | null>>} Moment */

const SURVEYS_KEPT = 120;
const MEASURES = /** @type {const} */ (["edits", "updates"]);

export class Trends {
  /** @type {Map<number, EdgeTrend>} By seat, for the edges that answered the last survey. */
  edges = new Map();
  /** @type {Moment[]} For each survey: its time in seconds, the furthest progress, and the cluster's rates. */
  #history = [];
  /** @type {Map<number, Api["EdgeStatus"]>} */
  #statuses = new Map();

  /** @param {Api["Survey"]} survey */
  take({ taken_ms, cluster }) {
    const time = Number(taken_ms) / 1000;
    const lastTime = this.#history.at(-1)?.time ?? -1;
    if (time === lastTime) return;
    // The edge that takes the surveys has restarted.
    if (time < lastTime) this.#history = [];
    const statuses = cluster.edges.flatMap((edge) => edge.status ?? []);
    /** @type {Moment} */
    const now = { time, edits: 0, updates: 0 };
    for (const { progress } of statuses) {
      for (const measure of MEASURES) if (progress[measure] > now[measure]) now[measure] = progress[measure];
    }
    // A day has closed, and its updates have left the totals.
    if (this.#history.some((moment) => MEASURES.some((it) => moment[it] > now[it]))) this.#history = [];
    const last = this.#history.at(-1);
    this.#history = [...this.#history.slice(1 - SURVEYS_KEPT), now];

    this.edges = new Map();
    for (const status of statuses) {
      const before = this.#statuses.get(status.edge);
      /** @param {(status: Api["EdgeStatus"]) => Count} total */
      const rateOf = (total) => (last && before ? growth(total(before), total(status), time - last.time) : null);
      this.edges.set(status.edge, {
        syncRate: rateOf(({ syncs }) => syncs),
        gossipRate: rateOf(({ received }) => difference(received.wire_bytes, received.batch_bytes)),
        lag: Math.max(...MEASURES.map((it) => time - (this.#passedAt(it, status.progress[it]) ?? time))),
      });
    }
    this.#statuses = new Map(statuses.map((status) => [status.edge, status]));

    const trends = [...this.edges.values()];
    now.lag = Math.max(0, ...trends.map(({ lag }) => lag));
    now.syncRate = last && trends.reduce((sum, { syncRate }) => sum + (syncRate ?? 0), 0);
    now.updateRate = last && growth(last.updates, now.updates, time - last.time);
  }

  /** @param {Figure} figure */
  latest(figure) {
    return this.#history.at(-1)?.[figure];
  }

  /** @param {Figure} figure */
  series(figure) {
    return this.#history.flatMap((moment) => moment[figure] ?? []);
  }

  /**
   * About when the furthest edge first had more than `value`, if it has.
   * @param {keyof Api["Progress"]} measure
   * @param {Count} value
   */
  #passedAt(measure, value) {
    const place = this.#history.findIndex((moment) => moment[measure] > value);
    if (place <= 0) return this.#history[place]?.time;
    const [from, to] = this.#history.slice(place - 1, place + 1);
    const share = (difference(value, from[measure]) + 1) / difference(to[measure], from[measure]);
    return from.time + share * (to.time - from.time);
  }
}
