// One token's use of the console: who it is, which pages it may open, and which one is open.

import { Edge, Refusal, Unreachable, toJson } from "./api.js";
import { ClusterPage } from "./cluster.js";
import { DataPage } from "./data.js";
import { DataflowPage } from "./dataflow.js";
import { address, dataLink, redraw, remember } from "./dom.js";
import { OtherEdges, probe } from "./others.js";
import { Poll } from "./poll.js";

/** @import { Api } from "./api.js" */
/** @import { Content } from "./dom.js" */
/**
 * @typedef {object} Page
 * @property {Poll<unknown>} poll What it shows. It runs while the page is open.
 * @property {(isOld: boolean) => Content} view
 * @property {() => void} [close]
 */
/**
 * @typedef {object} Destination
 * @property {string} link
 * @property {string} title
 * @property {"" | "Variables" | "Views"} group
 * @property {() => Page} open
 */

/** With a heartbeat each second, an edge that hangs is reported within 4 s. */
const HEARTBEAT_LATE_MS = 2500;
/** Other edges are asked from then on, so that the notice can name them at once. */
const HEARTBEAT_SLOW_MS = 1000;

export class Session {
  /** @type {Destination[]} Only what this token may use. */
  destinations = [];
  /** @type {{ link: string, page: Page } | null} */
  current = null;
  others = new OtherEdges();
  #isClosed = false;
  #timer;
  #edge;
  #token;
  #signOut;
  /** What `destinations` were made for. */
  #rights = "";
  /** It keeps its trends while other pages are open. */
  #clusterPage;

  /**
   * @param {string} token
   * @param {(reason?: string) => void} signOut
   */
  constructor(token, signOut) {
    this.#signOut = signOut;
    this.#token = token;
    this.#edge = new Edge(token, signOut);
    this.#clusterPage = new ClusterPage(this.#edge);
    this.heartbeat = new Poll(() => 1000, (signal) => this.#identify(signal));
    // They must be known before this edge fails.
    this.edges = new Poll(() => 15_000, (signal) => this.#edge.call("edges", signal));
    this.heartbeat.start();
    this.edges.start();
    this.#timer = setInterval(() => this.#watchOthers(), 100);
  }

  close() {
    this.#isClosed = true;
    clearInterval(this.#timer);
    this.others.watch([]);
    this.heartbeat.stop();
    this.edges.stop();
    this.#leavePage();
  }

  get isLate() {
    return this.heartbeat.waitedMs > HEARTBEAT_LATE_MS;
  }

  /** Opens the page that the address names, or else the first that this token may use. */
  route() {
    const destination = this.destinations.find(({ link }) => link === address().link) ?? this.destinations.at(0);
    if (destination && destination.link !== address().link) history.replaceState(null, "", destination.link);
    this.#leavePage();
    this.current = destination ? { link: destination.link, page: destination.open() } : null;
    this.current?.page.poll.start();
    redraw();
    scrollTo(0, 0);
  }

  /**
   * Goes on at the same page of another edge's console. The token moves, so that to sign out there leaves none here.
   * @param {string} url
   */
  async moveTo(url) {
    // It may have died since it was offered, and the sign-in would be lost with it.
    if (!(await probe(url).catch(() => false)) || this.#isClosed) return;
    const page = location.hash.slice(1);
    this.#signOut();
    location.assign(`${url}/console/#${new URLSearchParams({ token: this.#token, page })}`);
  }

  #watchOthers() {
    const { error, waitedMs, answer: me } = this.heartbeat;
    const serving = error instanceof Unreachable || waitedMs > HEARTBEAT_SLOW_MS ? this.edges.answer?.serving : null;
    this.others.watch(serving?.filter((url) => url !== me?.url) ?? []);
  }

  #leavePage() {
    this.current?.page.poll.stop();
    this.current?.page.close?.();
    this.current = null;
  }

  /** @param {AbortSignal} signal */
  async #identify(signal) {
    const me = await this.#edge.call("whoami", signal);
    if (toJson(me) === this.#rights) return me;
    try {
      const { relations } = await this.#edge.call("schema", signal);
      this.#rights = toJson(me);
      this.#offer(me, relations.filter((relation) => relation.readable));
    } catch (error) {
      // An edge that lacks the seal key gives no schema, and the cluster's page is what says so.
      if (!(error instanceof Refusal && me.operates) || signal.aborted) throw error;
      if (!this.current) this.#offer(me, []);
    }
    return me;
  }

  /**
   * @param {Api["Whoami"]} me
   * @param {Api["RelationSchema"][]} relations
   */
  #offer(me, relations) {
    const edge = this.#edge;
    const readable = new Set(relations.map(({ name }) => name));
    /** @type {Destination[]} */
    const forOperators = [
      { link: "#cluster", title: "Cluster", group: "", open: () => this.#clusterPage },
      { link: "#dataflow", title: "Dataflow", group: "", open: () => new DataflowPage(edge, readable) },
    ];
    /** @type {Destination[]} */
    const data = relations.map((relation) => ({
      link: dataLink(relation.name),
      title: relation.name,
      group: relation.kind === "view" ? "Views" : "Variables",
      open: () => new DataPage(edge, relation, me.explains.includes(relation.name)),
    }));
    this.destinations = me.operates ? [...forOperators, ...data] : data;
    // A search may not suit the new columns.
    if (this.current) remember({});
    this.route();
  }
}
