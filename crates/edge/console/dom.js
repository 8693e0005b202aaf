// Builds elements. Text is only ever added as text, so no stored value can become markup.

/** `h("td.number", { title: "…" }, children…)`. The properties may be left out. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag || "div");
  element.classList.add(...classes);
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  return fill(element, ...children);
}

export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return fill(element, ...children);
}

/** Replaces the children. Lists are spread, and what is false or missing is skipped. */
export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export const card = (title, extra, ...body) =>
  h("section.card", h("header", h("h2", title), extra), body);

/** `tone` is good, busy, warn or bad. */
export const badge = (tone, text) => h(`span.badge.${tone}`, text);

/** A column is a heading, the cell of an item, and whether it is a number. */
export function table(columns, items) {
  const cell = (tag, isNumber, content) => h(isNumber ? `${tag}.number` : tag, content);
  const row = (item) => h("tr", columns.map(([, of, isNumber]) => cell("td", isNumber, of(item))));
  const headings = columns.map(([heading, , isNumber]) => cell("th", isNumber, heading));
  return h(".scroll", h("table", h("thead", h("tr", headings)), h("tbody", items.map(row))));
}

export function sparkline(values) {
  const top = Math.max(...values) || 1;
  const x = (index) => (100 * index) / Math.max(values.length - 1, 1);
  const points = values.map((value, index) => `${x(index)},${28 - (26 * value) / top}`).join(" ");
  return svg(
    "svg",
    { class: "sparkline", viewBox: "0 0 100 30", preserveAspectRatio: "none" },
    values.length > 1 && svg("polygon", { points: `0,30 ${points} 100,30` }),
    svg("polyline", { points }),
  );
}
