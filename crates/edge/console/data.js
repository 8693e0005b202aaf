// A variable or a view, a page at a time. The edge searches, so its size does not matter here.

import { Refusal, call } from "./api.js";
import { card, fill, h, table } from "./dom.js";
import { counted } from "./format.js";
import { whyCard } from "./why.js";

const PAGE_ROWS = 20;
/** A search gives way after this many requests, each of which passes over many rows. */
const REQUESTS_MAX = 10;

export function dataPage(poller, relation) {
  const search = h("input.wide", { id: "search", type: "search", ariaLabel: "Search", placeholder: hint(relation) });
  const [rows, summary] = [h("", { id: "rows" }), h("span.note", { id: "summary" })];
  const [back, onward] = ["Previous", "Next"].map((text) => h("button", { id: text.toLowerCase(), disabled: true }, text));
  const why = relation.kind === "view" ? whyCard(poller, relation) : null;
  // Where each page so far begins, and what the present one last showed.
  let [starts, shown] = [[null], null];

  const refresh = poller.every(1000, () => readPage(relation, search.value, starts.at(-1)), (page) => {
    fill(summary, page.mistake ?? `${counted(page.total, "row")} in all`, page.stale && ". This edge is catching up.");
    summary.classList.toggle("mistake", Boolean(page.mistake));
    if (JSON.stringify(page.rows) !== JSON.stringify(shown?.rows)) {
      fill(rows, rowsTable(relation, page.rows, shown?.rows, why));
    }
    [back.disabled, onward.disabled, shown] = [starts.length === 1, !page.next, page];
  });
  const turnTo = (newStarts) => {
    [starts, shown, back.disabled, onward.disabled] = [newStarts, null, true, true];
    refresh();
  };
  search.oninput = () => turnTo([null]);
  back.onclick = () => turnTo(starts.slice(0, -1));
  onward.onclick = () => turnTo([...starts, shown.next]);

  const title = [relation.name, h("span.kind", relation.kind.replace("_", " "))];
  const list = card(title, search, rows, h("footer", summary, h("", back, onward)));
  return [why ? h(".pair", list, why.element) : list];
}

function hint({ columns }) {
  const number = columns.findLast((column) => column.type === "BIGINT");
  return number ? `Search, or test as in ${number.name}>=100` : "Search";
}

async function readPage(relation, search, after) {
  let page = { rows: [], next: after };
  try {
    for (let requests = 0; requests < REQUESTS_MAX; requests++) {
      const limit = PAGE_ROWS - page.rows.length;
      const more = await call("read", { relation: relation.name, search, after: page.next, limit, stale: true });
      page = { ...more, rows: [...page.rows, ...more.rows] };
      if (!page.next || page.rows.length >= PAGE_ROWS) break;
    }
    return page;
  } catch (error) {
    if (error instanceof Refusal && error.code === "invalid") return { rows: [], mistake: error.message };
    throw error;
  }
}

/** Values that differ from those in `earlier` flash. */
function rowsTable(relation, rows, earlier, why) {
  const keyOf = (row) => relation.columns.slice(0, relation.key_len).map(({ name }) => row[name]);
  const before = new Map(earlier?.map((row) => [JSON.stringify(keyOf(row)), row]));
  const column = ({ name, type }) => {
    const cell = (row) => {
      const old = before.get(JSON.stringify(keyOf(row)));
      const isNew = earlier && JSON.stringify(old?.[name]) !== JSON.stringify(row[name]);
      return h(isNew ? "span.value.fresh" : "span.value", value(type, row[name]));
    };
    return [name, cell, type === "BIGINT" || type === "DOUBLE PRECISION"];
  };
  const ask = ["", (row) => h("button.quiet", { onclick: () => why.ask(keyOf(row)) }, "Why?"), true];
  const columns = [...relation.columns.map(column), ...(why ? [ask] : [])];
  return [table(columns, rows), !rows.length && h("p.note", "No rows.")];
}

function value(type, json) {
  if (json === null) return h("span.note", "NULL");
  if (type !== "BYTEA") return json.rawJSON ?? String(json);
  const length = Math.floor((json.replace(/=+$/, "").length * 3) / 4);
  return [h("code", json.length > 16 ? `${json.slice(0, 16)}…` : json), h("span.note", ` ${counted(length, "byte")}`)];
}
