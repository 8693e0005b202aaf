// The dataflow graph, from the variables down to the views, with the rate at each node.

import { call } from "./api.js";
import { card, fill, h, svg } from "./dom.js";
import { counted, growth, rate } from "./format.js";

const NODE = { width: 300, height: 58, gapX: 28, gapY: 30 };
/** Rates are over this many answers, since changes come in bursts. */
const WINDOW = 5;

export function dataflowPage(poller) {
  const canvas = h(".scroll", { id: "graph" });
  let [shape, shown, recent] = [null, [], []];
  poller.every(1000, () => call("graph"), ({ nodes }) => {
    const newShape = JSON.stringify(nodes.map((node) => [node.label, node.inputs]));
    if (newShape !== shape) [shape, shown, recent] = [newShape, draw(canvas, nodes), []];
    recent = [...recent.slice(-WINDOW), { nodes, time: performance.now() / 1000 }];
    const seconds = recent.at(-1).time - recent[0].time;
    nodes.forEach((node, place) => {
      const before = recent[0].nodes[place].activity;
      const perSecond = seconds && before !== null ? growth(before, node.activity, seconds) : null;
      const unit = node.kind?.endsWith("counter") ? "added" : "changes";
      fill(
        shown[place].figures,
        node.rows !== null && h("span", counted(node.rows, "row")),
        node.activity !== null && h("span.rate", `${rate(perSecond)} ${unit}/s`),
      );
      for (const part of shown[place].live) part.classList.toggle("live", perSecond > 0);
    });
  });
  const legend = h(".legend", h("span", h("i.dot.outline"), "runs on edges"), h("span", h("i.dot.outline.holder"), "on devices too"));
  const note = h("p.note", "Rates are this edge's. An operator without one is worked out together with the one below it.");
  return [card("Dataflow", legend, canvas, note)];
}

/** Returns, for each node, where its figures go and what lights up while it is busy. */
function draw(canvas, nodes) {
  const spots = arrange(nodes);
  const width = Math.max(...spots.map((spot) => spot.x)) + NODE.width;
  const height = Math.max(...spots.map((spot) => spot.y)) + NODE.height;
  const wires = svg("svg", { width, height });
  const shown = nodes.map((node, place) => box(node, spots[place]));
  nodes.forEach((node, place) => {
    for (const input of node.inputs) {
      shown[input].live.push(wires.appendChild(wire(spots[input], spots[place])));
    }
  });
  const sheet = h(".sheet", wires, shown.map(({ live }) => live[0]));
  Object.assign(sheet.style, { width: `${width}px`, height: `${height}px` });
  fill(canvas, sheet);
  return shown;
}

function box(node, { x, y }) {
  const [, operator, details] = node.label.match(/^(\S+) ?(.*)$/s);
  const figures = h(".figures");
  const element = node.kind
    ? h("a.node.relation", { href: `#data/${node.label}` }, h("", h("strong", node.label), h("span.kind", node.kind.replace("_", " "))), figures)
    : h(".node", { title: node.label }, h("", h("strong", operator), figures), h("code", details.replace(/^\[([^[]*)\]$/, "$1")));
  element.classList.toggle("holder", node.runs_on_holder);
  const size = { width: `${NODE.width}px`, height: `${NODE.height}px` };
  Object.assign(element.style, { left: `${x}px`, top: `${y}px`, ...size });
  return { figures, live: [element] };
}

function wire(from, to) {
  const [x1, y1, x2, y2] = [from.x + NODE.width / 2, from.y + NODE.height, to.x + NODE.width / 2, to.y];
  const middle = (y1 + y2) / 2;
  return svg("path", { d: `M${x1},${y1} C${x1},${middle} ${x2},${middle} ${x2},${y2}` });
}

/** Each node just above its first reader, and as near to being over its readers as there is room. */
function arrange(nodes) {
  const readers = nodes.map(() => []);
  const ranks = [];
  nodes.forEach((node, place) => {
    node.inputs.forEach((input) => readers[input].push(place));
    ranks.push(Math.max(0, ...node.inputs.map((input) => ranks[input] + 1)));
  });
  for (let place = nodes.length - 1; place >= 0; place--) {
    if (readers[place].length) ranks[place] = Math.min(...readers[place].map((it) => ranks[it])) - 1;
  }
  const columns = [];
  for (let rank = Math.max(...ranks); rank >= 0; rank--) {
    const over = (reader, place) => {
      const { inputs } = nodes[reader];
      return columns[reader] + inputs.indexOf(place) - (inputs.length - 1) / 2;
    };
    const wish = (place) => readers[place].reduce((sum, it) => sum + over(it, place), 0) / readers[place].length;
    const row = [...ranks.keys()].filter((place) => ranks[place] === rank);
    const read = row.filter((place) => readers[place].length).sort((a, b) => wish(a) - wish(b));
    let free = -Infinity;
    for (const place of read) free = (columns[place] = Math.max(free, wish(place))) + 1;
    // What nothing reads goes to the right of all that is below it.
    for (const place of row.filter((place) => !readers[place].length)) {
      columns[place] = Math.max(-1, ...columns.filter((column) => column !== undefined)) + 1;
    }
  }
  const left = Math.min(...columns);
  return ranks.map((rank, place) => ({
    x: (columns[place] - left) * (NODE.width + NODE.gapX),
    y: rank * (NODE.height + NODE.gapY),
  }));
}
