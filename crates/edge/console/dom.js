// Describes elements, which Preact then patches into the page. An element that has not changed is
// left alone, so it keeps its scrolling, selection and focus. Text never becomes markup.

import { createElement, render } from "./vendor/preact.js";

/** @typedef {import("./vendor/preact.js").ComponentChildren} Content */
/** @typedef {"good" | "busy" | "warn" | "bad" | "unknown"} Tone */
/**
 * @template Item
 * @typedef {object} Column
 * @property {string} heading
 * @property {(item: Item) => Content} cell
 * @property {string} [style] The class of its cells, such as `number`.
 */

/** @type {() => Content} */
let screen = () => null;

/** @param {() => Content} view Describes the whole page, now and at each `redraw`. */
export function show(view) {
  screen = view;
  render(null, document.body);
  redraw();
}

export function redraw() {
  render(screen(), document.body);
}

/**
 * `h("td.number", { title: "…" }, children…)`. The properties may be left out.
 * @param {string} selector
 * @param {...(Content | Record<string, unknown>)} children
 * @returns {Content}
 */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const properties = children[0]?.constructor === Object ? Object(children.shift()) : {};
  return createElement(tag || "div", { class: classes.join(" ") || null, ...properties }, ...children);
}

/** @type {(title: Content, extra: Content, ...body: Content[]) => Content} */
export const card = (title, extra, ...body) => h("section.card", h("header", h("h2", title), extra), ...body);

/** @type {(tone: Tone, text: string) => Content} */
export const badge = (tone, text) => h(`span.badge.${tone}`, text);

/** @type {(tone: Tone, title: string, ...body: Content[]) => Content} */
export const banner = (tone, title, ...body) => h(`.banner.${tone}`, h("strong", title), ...body);

/**
 * A warning, if an answer may lack writes that other edges show.
 * @param {{ current?: boolean, stale?: boolean, misses_edges?: boolean }} answer
 */
export function lack({ current, stale, misses_edges }) {
  const cause = stale ? "is catching up" : misses_edges ? "does not hear from some others" : !current && "is behind";
  return cause && h("p.note.mistake.lack", `This edge ${cause}, so recent writes may be missing here.`);
}

/**
 * An edge's message as a sentence, with what it has in backticks as code.
 * @param {string} text
 */
export function sentence(text) {
  const whole = text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
  return whole.split("`").map((part, place) => (place % 2 ? h("code", part) : part));
}

/**
 * @template Item
 * @param {Column<Item>[]} columns
 * @param {Item[]} items
 * @param {(item: Item) => string | number} keyOf A row stays the same element for as long as this is the same.
 */
export function table(columns, items, keyOf) {
  /** @param {Item} item */
  const cells = (item) => columns.map(({ heading, cell, style }) => h("td", { class: style, "data-heading": heading }, cell(item)));
  const headings = columns.map(({ heading, style }) => h("th", { class: style }, heading));
  const rows = items.map((item) => h("tr", { key: keyOf(item) }, cells(item)));
  return h(".scroll", h("table", h("thead", h("tr", headings)), h("tbody", rows)));
}

/** @param {number[]} values */
export function sparkline(values) {
  const top = Math.max(...values) || 1;
  const step = 100 / Math.max(values.length - 1, 1);
  const points = values.map((value, index) => `${index * step},${28 - (26 * value) / top}`).join(" ");
  return h(
    "svg.sparkline",
    { viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": true },
    values.length > 1 && h("polygon", { points: `0,30 ${points} 100,30` }),
    h("polyline", { points }),
  );
}

/**
 * The `onInput` of a field.
 * @param {(text: string) => void} take
 * @returns {(event: { currentTarget: HTMLInputElement }) => void}
 */
export const onText = (take) => (event) => {
  take(event.currentTarget.value);
  redraw();
};

/** @param {string} name Of a variable or view. */
export const dataLink = (name) => `#data/${encodeURIComponent(name)}`;

/** The page that the address names, and what was chosen on it. */
export function address() {
  const [link, ...query] = location.hash.split("?");
  return { link, choices: new URLSearchParams(query.join("?")) };
}

/** @param {Record<string, string>} choices To keep in the address, for a reload or a link, in place of those there. */
export function remember(choices) {
  const query = String(new URLSearchParams(Object.entries(choices).filter(([, text]) => text)));
  history.replaceState(null, "", `${address().link || "#"}${query && `?${query}`}`);
}
