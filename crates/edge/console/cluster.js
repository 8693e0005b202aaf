// The cluster's page: whether all is well, and then each edge and ledger, the troubled first.

import { call } from "./api.js";
import { badge, card, fill, h, sparkline, table } from "./dom.js";
import { bytes, count, counted, duration, rate } from "./format.js";
import { Trends } from "./trends.js";

/** Without faults every edge has every write within this. */
const LAG_MAX_S = 5;
const ROWS_SHOWN = 12;
const TONES = { good: "agrees", busy: "writes spreading", warn: "behind", bad: "down" };
const gravity = (tone) => Object.keys(TONES).indexOf(tone);

// Kept while other pages are open.
const trends = new Trends();
let cluster = null;

export function clusterPage(poller) {
  const parts = ["verdict", "tiles", "map", "edges", "ledgers", "agreement"];
  const [verdict, tiles, map, edges, ledgers, agreement] = parts.map((id) => h("", { id }));
  const filter = h("input", { type: "search", placeholder: "Seat, address or state", ariaLabel: "Find an edge" });
  const showEdges = () => cluster && fill(edges, edgesTable(filter.value.trim().toLowerCase()));
  filter.oninput = showEdges;
  map.onclick = ({ target }) => {
    if (target.dataset.edge === undefined) return;
    filter.value = target.dataset.edge;
    showEdges();
  };
  const show = () => {
    fill(verdict, verdictBanner());
    fill(tiles, figures());
    fill(map, edgeMap());
    showEdges();
    fill(ledgers, ledgersTable());
    fill(agreement, agreementTable());
  };
  if (cluster) show();
  poller.every(1000, () => call("cluster"), (survey) => {
    if (!trends.take(survey)) return;
    cluster = survey.cluster;
    show();
  });
  const legend = Object.entries(TONES).map(([tone, text]) => h("span", h(`i.dot.${tone}`), text));
  return [
    verdict,
    tiles,
    card("Edges, by ledger", h(".legend", legend), map),
    card("Edges", filter, edges),
    card("Ledgers", null, ledgers),
    card("Do replicas agree?", null, agreement),
  ];
}

function state(edge) {
  if (!edge.status) return { tone: "bad", text: edge.trouble };
  if (edge.trouble) return { tone: edge.status.disk_error ? "bad" : "warn", text: edge.trouble };
  if (edge.lag > LAG_MAX_S) return { tone: "warn", text: "behind" };
  if (edge.differs_in.length) return { tone: "busy", text: `differs in ${edge.differs_in.join(", ")}` };
  // When all differ, the others are compared with one of them, which agrees with nobody.
  const isAlike = (other) => other.status && other !== edge && !other.differs_in.length;
  if (!cluster.edges.some(isAlike) && cluster.edges.some((other) => other.differs_in.length)) return { tone: "busy", text: "differs" };
  return { tone: "good", text: "agrees" };
}

function verdictBanner() {
  const banner = (tone, title, text) => h(`.banner.${tone}`, h("strong", title), h("span", text));
  const size = counted(cluster.edges.length, "edge");
  if (cluster.ok) return banner("good", "All is well", `Every replica agrees, on ${size}.`);
  const tones = cluster.edges.map((edge) => state(edge).tone);
  const ledgers = Object.values(cluster.ledgers);
  const isTroubled = ledgers.some((it) => it.trouble) || cluster.edges.some((it) => it.trouble);
  if (isTroubled || !cluster.digests.length) {
    const advice = cluster.shortfall[0].toUpperCase() + cluster.shortfall.slice(1);
    return banner(tones.includes("bad") ? "bad" : "warn", "Needs attention", `${advice}.`);
  }
  const behind = tones.filter((tone) => tone === "warn").length;
  return behind
    ? banner("warn", "Some edges are behind", `${count(behind)} of ${size}. Check their links and their load.`)
    : banner("busy", "Writes are spreading", `No edge is seen to be more than ${LAG_MAX_S} s behind.`);
}

function figures() {
  const share = (label, items, isWell) =>
    h(".tile", h("span", label), h("strong", count(items.filter(isWell).length), h("small", ` of ${count(items.length)}`)));
  const trend = (label, name, format) =>
    h(".tile", h("span", label), h("strong", format(trends.history.at(-1)[name])), sparkline(trends.series(name)));
  return [
    share("Edges answering", cluster.edges, (edge) => edge.status),
    share("Ledgers whole", Object.values(cluster.ledgers), (ledger) => !ledger.trouble),
    trend("Syncs a second", "syncRate", rate),
    trend("Updates a second", "updateRate", rate),
    trend("Longest lag", "lag", duration),
  ];
}

function edgeMap() {
  const unplaced = new Map(cluster.edges.map((edge) => [edge.edge, edge]));
  const bySeat = new Map(unplaced);
  const isSmall = cluster.edges.length <= 60;
  const square = (seat) => {
    unplaced.delete(seat);
    const { tone, text } = bySeat.has(seat) ? state(bySeat.get(seat)) : { tone: "bad", text: "unknown" };
    const element = h(`i.dot.${tone}`, { title: `Edge ${seat}: ${text}` }, isSmall && String(seat));
    element.dataset.edge = seat;
    return element;
  };
  const groups = Object.values(cluster.ledgers).map((it) => h(".group", it.keepers.map(square)));
  const rest = [...unplaced.keys()].map((seat) => h(".group", square(seat)));
  return h(isSmall ? ".groups.small" : ".groups", groups, rest);
}

function edgesTable(sought) {
  const matches = (edge) =>
    /^\d+$/.test(sought)
      ? edge.edge === Number(sought)
      : `${edge.url} ${state(edge).text}`.toLowerCase().includes(sought);
  // Writes that are merely spreading would reshuffle the rows at every survey.
  const trouble = (edge) => Math.max(gravity(state(edge).tone), gravity("busy"));
  const edges = cluster.edges.filter(matches).sort((a, b) => trouble(b) - trouble(a));
  const own = (figure) => (edge) => (edge.status ? figure(edge.status) : "–");
  const advice = (edge) => edge.status?.advice && h("p.note", edge.status.advice);
  return abridged(edges, "edge", [
    ["Seat", (edge) => edge.edge, true],
    ["Address", (edge) => h("code", edge.url.replace("https://", ""))],
    ["State", (edge) => [badge(state(edge).tone, state(edge).text), advice(edge)]],
    ["Lag", (edge) => duration(edge.lag), true],
    ["Syncs/s", (edge) => rate(edge.syncRate), true],
    ["Gossip/s", (edge) => bytes(edge.gossipRate), true],
    ["Links", own((it) => `${it.linked.length} of ${it.linked.length + it.silent.length}`), true],
    ["Not yet safe", own((it) => count(it.unsafe_batches + it.unsafe_edits)), true],
    ["Up for", own((it) => duration(it.uptime_s)), true],
  ]);
}

function ledgersTable() {
  const ledgers = Object.entries(cluster.ledgers).map(([id, ledger]) => ({ id, ...ledger }));
  ledgers.sort((a, b) => Boolean(b.trouble) - Boolean(a.trouble));
  const tone = (ledger) => (!ledger.trouble ? "good" : ledger.destroyed.length ? "bad" : "warn");
  return abridged(ledgers, "ledger", [
    ["Ledger", (ledger) => ledger.id, true],
    ["Keepers", (ledger) => ledger.keepers.join(", ")],
    ["State", (it) => [badge(tone(it), it.trouble ?? "whole"), it.advice && h("p.note", it.advice)]],
    ["Writers", (ledger) => count(ledger.writers), true],
    ["Unfolded", (ledger) => count(ledger.unfolded_batches), true],
  ]);
}

function agreementTable() {
  const answering = cluster.edges.filter((edge) => edge.status);
  const agreement = ({ name }) => {
    const same = answering.filter((edge) => !edge.differs_in.includes(name)).length;
    return badge(same === answering.length ? "good" : "busy", `${count(same)} of ${count(answering.length)}`);
  };
  const columns = [
    ["Name", ({ name }) => h("a", { href: `#data/${name}` }, name)],
    ["Rows", ({ rows }) => count(rows), true],
    ["Digest", ({ digest }) => h("code", { title: digest }, digest.slice(0, 8))],
    ["Edges that have it", agreement],
  ];
  return table(columns, cluster.digests);
}

function abridged(items, noun, columns) {
  const more = items.length - ROWS_SHOWN;
  return [
    table(columns, items.slice(0, ROWS_SHOWN)),
    more > 0 && h("p.note", `And ${counted(more, `more ${noun}`)}. Those in trouble come first.`),
    !items.length && h("p.note", `No ${noun} matches.`),
  ];
}
