// What follows from one survey after another: rates, and how long each edge lags.
//
// An edge's lag is the time since the furthest edge had more than it has now. That needs no
// edge's clock, and is as fine as surveys are frequent.

import { growth } from "./format.js";

const SURVEYS_KEPT = 120;
const MEASURES = ["edits", "updates"];

export class Trends {
  /** For each survey: its time in seconds, the furthest progress, and the cluster's rates. */
  history = [];
  #statuses = new Map();

  /** Adds `lag`, `syncRate` and `gossipRate` to each edge. False if the survey is not new. */
  take({ taken_ms, cluster }) {
    const time = taken_ms / 1000;
    if (time === this.history.at(-1)?.time) return false;
    if (time < this.history.at(-1)?.time) this.history = [];
    const last = this.history.at(-1);
    const edges = cluster.edges.filter((edge) => edge.status);
    const now = { time };
    for (const measure of MEASURES) {
      now[measure] = Math.max(0, ...edges.map((edge) => edge.status.progress[measure]));
    }
    this.history = [...this.history.slice(1 - SURVEYS_KEPT), now];

    for (const edge of edges) {
      const before = last && this.#statuses.get(edge.edge);
      const rateOf = (total) => before && growth(total(before), total(edge.status), time - last.time);
      edge.syncRate = rateOf((status) => status.syncs);
      edge.gossipRate = rateOf(({ received }) => received.wire_bytes - received.batch_bytes);
      edge.lag = Math.max(...MEASURES.map((it) => time - this.#passedAt(it, edge.status.progress[it])));
    }
    this.#statuses = new Map(edges.map((edge) => [edge.edge, edge.status]));

    now.lag = Math.max(0, ...edges.map((edge) => edge.lag));
    now.syncRate = last && edges.reduce((sum, edge) => sum + (edge.syncRate ?? 0), 0);
    now.updateRate = last && growth(last.updates, now.updates, time - last.time);
    return true;
  }

  series(name) {
    return this.history.map((survey) => survey[name]).filter((value) => value != null);
  }

  /** About when the furthest edge first had more than `value`. */
  #passedAt(measure, value) {
    const place = this.history.findIndex((survey) => survey[measure] > value);
    if (place <= 0) return this.history.at(place).time;
    const [from, to] = this.history.slice(place - 1, place + 1);
    const share = (value + 1 - from[measure]) / (to[measure] - from[measure]);
    return from.time + share * (to.time - from.time);
  }
}
