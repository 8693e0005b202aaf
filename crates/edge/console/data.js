// A variable or a view, a page at a time. The edge searches, so its size does not matter here.

import { Refusal, toJson } from "./api.js";
import { address, card, h, lack, onText, redraw, remember, sentence, table } from "./dom.js";
import { count, counted, duration } from "./format.js";
import { Poll } from "./poll.js";
import { WhyCard } from "./why.js";

/** @import { Api, Edge, Replies, Row, Value } from "./api.js" */
/** @import { Column, Content } from "./dom.js" */
/** @typedef {{ key: string, row: Row }} KeyedRow */

const PAGE_ROWS = 20;
/** A search that took long is repeated only after this many times as long, to spare the edge. */
const REST_FACTOR = 10;

export class DataPage {
  #edge;
  #relation;
  #why;
  #search;
  /** @type {(string | null)[]} Where each page so far begins. */
  #starts = [null];
  /** @type {Row[]} What a search has found, until it first ends. */
  #found = [];
  /** @type {Map<string, Row> | null} The rows of the answer before, by key. */
  #earlier = null;
  #lastTookMs = 0;
  /** The button that has asked for the page being read. It is disabled meanwhile, which takes its focus. */
  #pressed = "";
  /** The rows keep this height while another page is read, or the window would scroll up. */
  #heightPx = 0;

  /**
   * @param {Edge} edge
   * @param {Api["RelationSchema"]} relation
   * @param {boolean} mayAskWhy
   */
  constructor(edge, relation, mayAskWhy) {
    this.#edge = edge;
    this.#relation = relation;
    this.#search = address().choices.get("search") ?? "";
    this.#why = mayAskWhy ? new WhyCard(edge, relation) : null;
    /** @type {Poll<Replies["read"] | Refusal>} */
    this.poll = new Poll((tookMs) => this.#restMs(tookMs), (signal, progress) => this.#read(signal, progress));
  }

  close() {
    this.#why?.close();
  }

  view() {
    const { answer, error, ageS } = this.poll;
    const page = answer instanceof Refusal ? null : answer;
    const { name, kind, remark: trait, columns, sliced_by = [] } = this.#relation;
    const number = columns.findLast((column) => column.type === "BIGINT");
    const search = h("input.wide", {
      id: "search",
      type: "search",
      "aria-label": "Search",
      placeholder: number ? `Search, or test as in ${number.name} >= 100` : "Search",
      autocapitalize: "off",
      value: this.#search,
      onInput: onText((text) => {
        this.#search = text;
        this.#turnTo([null]);
      }),
    });
    const isSearch = this.#search.trim() !== "";
    const remark = () => {
      if (answer instanceof Refusal) return h("p.note.mistake", sentence(answer.message));
      if (!page) return !error && h("p.note", isSearch ? "Searching…" : "Reading…");
      const more = this.#starts.length > 1 ? "more " : "";
      return !page.rows.length && h("p.note", `No ${more}rows${isSearch ? " match" : ""}.`);
    };
    /** @type {(text: string, starts: false | (string | null)[]) => Content} */
    const turn = (text, starts) => {
      const onClick = () => {
        this.#pressed = text;
        if (starts) this.#turnTo(starts);
      };
      const ref = (/** @type {HTMLElement | null} */ button) => {
        if (!button || !page || this.#pressed !== text) return;
        this.#pressed = "";
        if (document.activeElement === document.body) button.focus({ preventScroll: true });
      };
      return h("button", { id: text.toLowerCase(), disabled: !starts, onClick, ref }, text);
    };
    const age = page && ageS > 5 && `, as of ${duration(Math.round(ageS))} ago`;
    const scope = sliced_by.length ? "for this token" : "in all";
    const slicing = `each reader gets its own rows, by ${sliced_by.join(", ")} in its token. For another's, give \`driftwood read\` or \`why\` \`--claim\` or \`--subject\``;
    const slice = sliced_by.length > 0 && h("p.note", { id: "slice" }, sentence(slicing));
    const footer = h(
      "footer",
      h("span.note", { id: "summary" }, page && `${isSearch ? this.#matches(page) : ""}${counted(page.total, "row")} ${scope}`, age),
      h("", turn("Previous", this.#starts.length > 1 && this.#starts.slice(0, -1)), turn("Next", page?.next ? [...this.#starts, page.next] : false)),
    );
    const warning = page && lack(page);
    const rows = h(warning ? ".old" : "", { id: "rows", style: { minHeight: answer ? 0 : `${this.#heightPx}px` } }, this.#table(answer ? (page?.rows ?? []) : this.#found), remark());
    const list = card([name, h("span.kind", kind.replace("_", " "), trait && `, ${trait}`)], search, slice, warning, rows, footer);
    return this.#why ? h(".pair", list, this.#why.view()) : list;
  }

  /**
   * The edge searches only as far as is shown, so the count is known on the last page.
   * @param {Replies["read"]} page
   */
  #matches({ rows, next }) {
    return `${next ? "At least " : ""}${count((this.#starts.length - 1) * PAGE_ROWS + rows.length)} found, of `;
  }

  /**
   * One slow answer may only mean that the edge had stalled, so it takes two to slow the page.
   * @param {number} tookMs
   */
  #restMs(tookMs) {
    const costMs = Math.min(tookMs, this.#lastTookMs);
    this.#lastTookMs = tookMs;
    return Math.max(1000, REST_FACTOR * costMs);
  }

  /** @param {(string | null)[]} starts */
  #turnTo(starts) {
    [this.#starts, this.#found, this.#earlier] = [starts, [], null];
    this.#heightPx = document.getElementById("rows")?.offsetHeight ?? 0;
    remember({ search: this.#search });
    this.poll.startAfresh();
    redraw();
  }

  /**
   * The edge gives way after so many rows that do not match, so this goes on until the page is
   * full or the rows end. Only then is it known that there are no more.
   * @param {AbortSignal} signal
   * @param {() => void} progress
   */
  async #read(signal, progress) {
    const question = { relation: this.#relation.name, search: this.#search, stale: true };
    /** @type {Row[]} */
    const rows = [];
    let [after, stale, current] = [this.#starts.at(-1), false, true];
    try {
      for (;;) {
        const page = await this.#edge.call("read", signal, { ...question, after, limit: PAGE_ROWS - rows.length });
        rows.push(...page.rows);
        [after, stale, current, this.#found] = [page.next, stale || page.stale, current && Boolean(page.current), rows];
        progress();
        if (after && rows.length < PAGE_ROWS) continue;
        const last = this.poll.answer;
        this.#earlier = last && "rows" in last ? new Map(this.#keyed(last.rows).map(({ key, row }) => [key, row])) : null;
        return { ...page, rows, stale, current };
      }
    } catch (error) {
      // A mistake in the search belongs beside it.
      if (error instanceof Refusal && error.code === "invalid") return error;
      throw error;
    }
  }

  /** @param {Row} row */
  #keyOf(row) {
    return this.#relation.columns.slice(0, this.#relation.key_len).map(({ name }) => row[name]);
  }

  /**
   * A view may have several rows under one key, so they are numbered.
   * @param {Row[]} rows
   * @returns {KeyedRow[]}
   */
  #keyed(rows) {
    const counts = new Map();
    return rows.map((row) => {
      const key = toJson(this.#keyOf(row));
      counts.set(key, (counts.get(key) ?? 0) + 1);
      return { key: `${key}${counts.get(key)}`, row };
    });
  }

  /** @param {Row[]} rows */
  #table(rows) {
    const [earlier, why] = [this.#earlier, this.#why];
    /** @type {Column<KeyedRow>[]} */
    const columns = this.#relation.columns.map(({ name, type }) => ({
      heading: name,
      style: ["BIGINT", "DOUBLE PRECISION", "NUMERIC"].includes(type) ? "number" : undefined,
      cell: ({ key, row: { [name]: value } }) => {
        const isFresh = earlier && earlier.get(key)?.[name] !== value;
        // A new value is a new element, so that it flashes again.
        return h(`span.value${type === "TEXT" ? ".text" : ""}${isFresh ? ".fresh" : ""}`, { key: String(value) }, shown(type, value));
      },
    }));
    if (why) {
      columns.push({ heading: "", style: "ask", cell: ({ row }) => h("button.quiet", { onClick: () => why.ask(this.#keyOf(row)) }, "Why?") });
    }
    return table(columns, this.#keyed(rows), ({ key }) => key);
  }
}

/**
 * @param {string} type
 * @param {Value} value
 */
function shown(type, value) {
  if (value === null) return h("span.note", "NULL");
  const text = String(value);
  if (type !== "BYTEA") return text;
  const length = Math.floor((text.replace(/=+$/, "").length * 3) / 4);
  return [h("code", text.length > 16 ? `${text.slice(0, 16)}…` : text), h("span.note", ` ${counted(length, "byte")}`)];
}
