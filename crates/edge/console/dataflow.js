// The dataflow graph, from the variables down to the views, with the rate at each node.

import { card, dataLink, h, onText, redraw } from "./dom.js";
import { counted, growth, rate } from "./format.js";
import { NODE, arrange } from "./layout.js";
import { Poll } from "./poll.js";
import { Viewport } from "./viewport.js";

/** @import { Api, Edge } from "./api.js" */
/** @import { Layout } from "./layout.js" */
/** @typedef {Api["GraphNode"] & { perSecond: number | null }} Node */

/** Rates are over this many answers, since changes come in bursts. */
const WINDOW = 5;

export class DataflowPage {
  #readable;
  #viewport = new Viewport();
  /** The one view to show, with what feeds it. Empty for all. */
  #focus = "";
  #shape = "";
  /** @type {Layout | null} Made again only when the shape or the focus changes, or a text outgrows its box. */
  #layout = null;
  /** @type {Map<number, number>} The height of each box that has outgrown its room. */
  #heights = new Map();
  /** @type {{ nodes: Api["GraphNode"][], time: number }[]} */
  #recent = [];

  /**
   * @param {Edge} edge
   * @param {Set<string>} readable The variables and views that have a page.
   */
  constructor(edge, readable) {
    this.#readable = readable;
    this.poll = new Poll(() => 1000, async (signal) => this.#withRates((await edge.call("graph", signal)).nodes));
  }

  view() {
    const nodes = this.poll.answer ?? [];
    const views = nodes.filter(({ kind }) => kind === "view").map(({ label }) => h("option", { value: label }, label));
    const onChange = onText((name) => {
      [this.#focus, this.#layout, this.#heights] = [name, null, new Map()];
      this.#viewport.reopen();
    });
    const choice = views.length > 1 && h("select", { id: "focus", "aria-label": "View", onChange }, h("option", { value: "" }, "All views"), views);
    if (nodes.length) this.#layout ??= arrange(nodes, feeding(nodes, this.#focus), this.#heights);
    const { width, height, boxes, wires } = this.#layout ?? { width: 1, height: 1, boxes: [], wires: [] };
    const paths = wires.map(({ from, path }) => h(nodes[from].perSecond ? "path.live" : "path", { d: path }));
    const content = [h("svg", { width, height }, paths), boxes.map((box) => this.#box(nodes[box.place], box))];
    const [first] = boxes.toSorted((a, b) => a.y - b.y);
    const graph = this.#viewport.view({ width, height }, content, first ? first.x + NODE.width / 2 : null);
    const legend = h(
      ".legend",
      h("span", h("i.dot.outline"), "runs on edges"),
      h("span", h("i.dot.outline.holder"), "on devices too"),
      h("span", "Rates are this edge's. A box has none if it is worked out for each slice, or with the box below."),
    );
    return card("Dataflow", h(".tools", choice, this.#viewport.controls()), graph, h("footer", legend));
  }

  /**
   * @param {Api["GraphNode"][]} nodes
   * @returns {Node[]}
   */
  #withRates(nodes) {
    const shape = JSON.stringify(nodes.map((node) => [node.label, node.inputs]));
    if (shape !== this.#shape) [this.#shape, this.#layout, this.#heights, this.#recent] = [shape, null, new Map(), []];
    const time = performance.now() / 1000;
    this.#recent = [...this.#recent.slice(-WINDOW), { nodes, time }];
    const [first] = this.#recent;
    return nodes.map((node, place) => {
      const before = first.nodes[place].activity;
      const isKnown = time > first.time && before != null && node.activity != null;
      return { ...node, perSecond: isKnown ? growth(before, node.activity ?? 0, time - first.time) : null };
    });
  }

  /**
   * @param {Node} node
   * @param {Layout["boxes"][number]} box
   */
  #box({ label, kind, remark, rows, activity, perSecond, runs_on_holder }, { place, x, y, height }) {
    const style = { left: `${x}px`, top: `${y}px`, width: `${NODE.width}px`, minHeight: `${height}px` };
    // Only the browser knows how a text wraps. The graph is laid out again before it is painted.
    const ref = (/** @type {HTMLElement | null} */ element) => {
      if (!element || element.offsetHeight <= Math.max(height, this.#heights.get(place) ?? 0)) return;
      this.#heights.set(place, element.offsetHeight);
      if (this.#layout) queueMicrotask(redraw);
      this.#layout = null;
    };
    const classes = `${runs_on_holder ? ".holder" : ""}${perSecond ? ".live" : ""}`;
    const flow = activity != null && h("span.rate", `${rate(perSecond)} ${kind?.endsWith("counter") ? "added" : "changes"}/s`);
    if (kind) {
      const properties = { style, ref, href: this.#readable.has(label) ? dataLink(label) : null, draggable: false };
      const name = h("", h("strong", label), h("span.kind", kind.replace("_", " ")));
      const figures = h(".figures", rows != null && h("span", counted(rows, "row")), flow);
      return h(`a.node.relation${classes}`, properties, name, remark && h(".remark", remark), figures);
    }
    const [operator] = label.split(" ");
    const details = label.slice(operator.length + 1).replace(/^\[([^[]*)\]$/, "$1");
    return h(`.node${classes}`, { style, ref }, h("", h("strong", operator.replace("LeftJoin", "Left join")), h(".figures", flow)), h("code", details));
  }
}

/**
 * The places of the view `name` and of all that it reads. All places, if there is no such view.
 * @param {Api["GraphNode"][]} nodes
 * @param {string} name
 */
function feeding(nodes, name) {
  const view = nodes.findIndex(({ kind, label }) => kind === "view" && label === name);
  const places = new Set(view < 0 ? nodes.keys() : [view]);
  for (const place of places) nodes[place].inputs.forEach((input) => places.add(input));
  return [...places].sort((a, b) => a - b);
}
