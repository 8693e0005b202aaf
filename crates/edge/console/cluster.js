// The cluster's page: the verdict of `driftwood status`, and then each edge and ledger, the troubled first.

import { badge, banner, card, dataLink, h, onText, redraw, sentence, sparkline, table } from "./dom.js";
import { bytes, count, counted, duration, rate } from "./format.js";
import { Poll } from "./poll.js";
import { Trends } from "./trends.js";

/** @import { Api, Edge } from "./api.js" */
/** @import { Column, Content, Tone } from "./dom.js" */
/** @import { EdgeTrend, Figure } from "./trends.js" */
/** @typedef {Api["ClusterStatus"]} Cluster */
/** @typedef {{ tone: Tone, text: string }} State */
/** @typedef {Api["EdgeReport"] & Partial<EdgeTrend> & State} EdgeRow */

/** Without faults every edge has every write within this. */
const LAG_MAX_S = 5;
const ROWS_SHOWN = 12;
const LEGEND = { good: "agrees", busy: "writes spreading", warn: "behind", bad: "down" };
/** @type {Record<Api["Severity"], State>} */
const VERDICTS = {
  well: { tone: "good", text: "All is well" },
  spreading: { tone: "busy", text: "Writes are spreading" },
  notice: { tone: "warn", text: "Worth a look" },
  warning: { tone: "warn", text: "Needs attention" },
  critical: { tone: "bad", text: "Needs attention" },
};

export class ClusterPage {
  #trends = new Trends();
  #sought = "";
  /** @type {EdgeRow[]} */
  #edges = [];

  /** @param {Edge} edge */
  constructor(edge) {
    this.poll = new Poll(() => 1000, async (signal) => {
      const survey = await edge.call("cluster", signal);
      this.#trends.take(survey);
      this.#edges = edgeRows(survey.cluster, this.#trends);
      return survey.cluster;
    });
  }

  /** @param {boolean} isOld */
  view(isOld) {
    const cluster = this.poll.answer;
    if (!cluster) return h("", { id: "verdict" }, banner("unknown", isOld || this.poll.error ? "Not known" : "Asking every edge…"));
    const search = h("input", {
      id: "find",
      type: "search",
      placeholder: "Seat, address or state",
      "aria-label": "Find an edge",
      value: this.#sought,
      onInput: onText((text) => (this.#sought = text)),
    });
    const legend = Object.entries(LEGEND).map(([tone, text]) => h("span", h(`i.dot.${tone}`), text));
    const unknown = h("span", "The cluster may have changed since the last survey, which is below.");
    return [
      h("", { id: "verdict" }, isOld ? banner("unknown", "Not known", unknown) : verdict(cluster, this.#edges)),
      h("", { id: "tiles" }, tiles(cluster, this.#trends)),
      card("Edges, by ledger", h(".legend", legend), this.#map(cluster)),
      card("Edges", search, h(".stacks", { id: "edges" }, edgesTable(this.#edges, this.#sought.trim().toLowerCase()))),
      card("Ledgers", null, h(".stacks", { id: "ledgers" }, ledgersTable(cluster))),
      cluster.digests.length > 0 && card("Do replicas agree?", null, h(".stacks", { id: "agreement" }, agreementTable(cluster))),
    ];
  }

  /** @param {Cluster} cluster */
  #map({ ledgers }) {
    const bySeat = new Map(this.#edges.map((edge) => [edge.edge, edge]));
    const isSmall = bySeat.size <= 60;
    /** @param {number} seat */
    const square = (seat) => {
      const { tone, text } = bySeat.get(seat) ?? { tone: "bad", text: "unknown" };
      return h(`i.dot.${tone}`, { key: seat, title: `Edge ${seat}: ${text}`, "data-edge": seat }, isSmall && seat);
    };
    /** @param {{ target: HTMLElement }} event */
    const onClick = ({ target: { dataset } }) => {
      if (dataset.edge === undefined) return;
      this.#sought = dataset.edge === this.#sought ? "" : dataset.edge;
      redraw();
      document.getElementById("edges")?.scrollIntoView({ block: "nearest" });
    };
    const groups = Object.values(ledgers).map(({ keepers }) => keepers);
    const keepers = new Set(groups.flat());
    const rest = [...bySeat.keys()].filter((seat) => !keepers.has(seat)).map((seat) => [seat]);
    const squares = [...groups, ...rest].map((seats) => h(".group", seats.map(square)));
    return h(isSmall ? ".groups.small" : ".groups", { id: "map", onClick }, squares);
  }
}

/**
 * @param {Cluster} cluster
 * @param {Trends} trends
 * @returns {EdgeRow[]}
 */
function edgeRows({ edges, digests }, trends) {
  // When all differ, the others are compared with one of them, which agrees with nobody.
  const alike = edges.filter((edge) => edge.status && !edge.differs_in.length).length;
  const allDiffer = alike === 1 && edges.some((edge) => edge.differs_in.length);
  const away = new Set(edges.flatMap(({ status }) => status?.away ?? []));
  /** @type {(edge: Api["EdgeReport"]) => State} */
  const state = ({ edge, status, trouble, differs_in }) => {
    if (!status && away.has(edge)) return { tone: "bad", text: `away, and ${trouble}` };
    if (trouble) return { tone: !status || status.disk_error ? "bad" : "warn", text: trouble };
    if ((trends.edges.get(edge)?.lag ?? 0) > LAG_MAX_S) return { tone: "warn", text: "behind" };
    if (differs_in.length) return { tone: "busy", text: `differs in ${differs_in.join(", ")}` };
    if (!digests.length) return { tone: "good", text: "ready, not compared" };
    return allDiffer ? { tone: "busy", text: "differs" } : { tone: "good", text: "agrees" };
  };
  return edges.map((edge) => ({ ...edge, ...trends.edges.get(edge.edge), ...state(edge) }));
}

/**
 * The edge has judged the cluster. This adds only lag, which takes more than one survey to see.
 * @param {Cluster} cluster
 * @param {EdgeRow[]} edges
 */
function verdict({ severity, shortfall, summary, notes }, edges) {
  const behind = edges.filter(({ lag = 0 }) => lag > LAG_MAX_S).length;
  const lagging = behind > 0 && severity !== "well" && `More than ${LAG_MAX_S} s behind: ${counted(behind, "edge")}. Check links and load.`;
  /** @type {State} */
  const { tone, text } = lagging && severity === "spreading" ? { tone: "warn", text: "Some edges are behind" } : VERDICTS[severity];
  const [first, ...more] = [shortfall, summary.replaceAll("\n", " "), ...notes, lagging].flatMap((line) => (line ? [sentence(line)] : []));
  return banner(tone, text, h("span", first), more.map((line) => h("p", line)));
}

/**
 * @param {Cluster} cluster
 * @param {Trends} trends
 */
function tiles({ edges, ledgers }, trends) {
  /** @type {(label: string, part: number, whole: number) => Content} */
  const share = (label, part, whole) => h(".tile", h("span", label), h("strong", count(part), h("small", ` of ${count(whole)}`)));
  /** @type {(label: string, figure: Figure, format: typeof rate) => Content} */
  const trend = (label, figure, format) =>
    h(".tile", h("span", label), h("strong", format(trends.latest(figure))), sparkline(trends.series(figure)));
  const all = Object.values(ledgers);
  return [
    share("Edges answering", edges.filter((edge) => edge.status).length, edges.length),
    share("Ledgers whole", all.filter((ledger) => ledger.whole).length, all.length),
    trend("Syncs a second", "syncRate", rate),
    trend("Updates a second", "updateRate", rate),
    trend("Longest lag", "lag", duration),
  ];
}

/** @type {(state: State, advice?: string | null) => Content} */
const stateCell = ({ tone, text }, advice) => [badge(tone, text), advice && h("p.note", sentence(advice))];

/**
 * @param {EdgeRow[]} all
 * @param {string} sought
 */
function edgesTable(all, sought) {
  /** @param {EdgeRow} edge */
  const matches = (edge) => (/^\d+$/.test(sought) ? edge.edge === Number(sought) : `${edge.url} ${edge.text}`.toLowerCase().includes(sought));
  // Writes that are merely spreading would reshuffle the rows at every survey.
  const gravity = (/** @type {EdgeRow} */ edge) => ["warn", "bad"].indexOf(edge.tone);
  /** @type {(figure: (status: Api["EdgeStatus"]) => string) => (edge: EdgeRow) => string} */
  const own = (figure) => (edge) => (edge.status ? figure(edge.status) : "–");
  /** @type {Column<EdgeRow>[]} */
  const columns = [
    { heading: "Seat", cell: (edge) => edge.edge, style: "number" },
    { heading: "Address", cell: (edge) => h("code", edge.url.replace("https://", "")), style: "double" },
    { heading: "State", cell: (edge) => stateCell(edge, edge.status?.advice), style: "state" },
    { heading: "Lag", cell: (edge) => duration(edge.lag), style: "number" },
    { heading: "Syncs/s", cell: (edge) => rate(edge.syncRate), style: "number" },
    { heading: "Gossip/s", cell: (edge) => bytes(edge.gossipRate), style: "number" },
    { heading: "Links", cell: own((it) => `${it.linked.length} of ${it.linked.length + it.silent.length}`), style: "number" },
    { heading: "Not yet safe", cell: own((it) => count(it.unsafe_batches + it.unsafe_edits)), style: "number" },
    { heading: "Up for", cell: own((it) => duration(Number(it.uptime_s))), style: "number" },
  ];
  const edges = all.filter(matches).sort((a, b) => gravity(b) - gravity(a));
  return abridged(columns, edges, (edge) => edge.edge, "edge");
}

/** @param {Cluster} cluster */
function ledgersTable(cluster) {
  const ledgers = Object.entries(cluster.ledgers).map(([id, ledger]) => ({ id, ...ledger }));
  ledgers.sort((a, b) => b.destroyed.length - a.destroyed.length || Number(a.whole) - Number(b.whole));
  /** @type {(ledger: Api["LedgerReport"]) => Tone} */
  const tone = (ledger) => (ledger.whole ? "good" : ledger.destroyed.length ? "bad" : "warn");
  /** @type {Column<(typeof ledgers)[number]>[]} */
  const columns = [
    { heading: "Ledger", cell: (it) => it.id, style: "number" },
    { heading: "Keepers", cell: (it) => it.keepers.join(", "), style: "double" },
    { heading: "State", cell: (it) => stateCell({ tone: tone(it), text: it.state }, it.advice), style: "state" },
    { heading: "Copies", cell: (it) => it.copies, style: "number" },
    { heading: "Writers", cell: (it) => count(it.writers), style: "number" },
    { heading: "Unfolded", cell: (it) => count(it.unfolded_batches), style: "number" },
  ];
  return abridged(columns, ledgers, (ledger) => ledger.id, "ledger");
}

/** @param {Cluster} cluster */
function agreementTable({ edges, digests }) {
  const answering = edges.filter((edge) => edge.status);
  /** @param {Api["Digest"]} digest */
  const agreement = ({ name }) => {
    const same = answering.filter((edge) => !edge.differs_in.includes(name)).length;
    return badge(same === answering.length ? "good" : "busy", `${count(same)} of ${count(answering.length)}`);
  };
  /** @type {Column<Api["Digest"]>[]} */
  const columns = [
    { heading: "Name", cell: ({ name }) => h("a", { href: dataLink(name) }, name), style: "state" },
    { heading: "Rows", cell: ({ rows }) => count(rows), style: "number" },
    { heading: "Digest", cell: ({ digest }) => h("code", { title: digest }, digest.slice(0, 8)) },
    { heading: "Edges with it", cell: agreement },
  ];
  return table(columns, digests, ({ name }) => name);
}

/** @type {<Item>(columns: Column<Item>[], items: Item[], keyOf: (item: Item) => string | number, noun: string) => Content} */
const abridged = (columns, items, keyOf, noun) => [
  table(columns, items.slice(0, ROWS_SHOWN), keyOf),
  items.length > ROWS_SHOWN && h("p.note", `And ${counted(items.length - ROWS_SHOWN, `more ${noun}`)}. Those in trouble come first.`),
  !items.length && h("p.note", `No ${noun} matches.`),
];
