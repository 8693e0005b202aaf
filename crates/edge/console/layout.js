// Where the graph's nodes and wires go. Dagre places them, in rows.

import { Graph, layout } from "./vendor/dagre.js";

/** @import { Api } from "./api.js" */
/** @typedef {{ x: number, y: number }} Point */
/**
 * @typedef {object} Layout
 * @property {number} width
 * @property {number} height
 * @property {(Point & { place: number, height: number })[]} boxes The top left corner of the node at each place.
 * @property {{ from: number, path: string }[]} wires
 */

/** A node is taller than this if its text, or another's in its row, needs that. */
export const NODE = { width: 212, height: 56 };

/**
 * @param {Api["GraphNode"][]} nodes
 * @param {number[]} places Those to show, with all their inputs.
 * @param {Map<number, number>} heights What the text at each place needs, as far as is known.
 * @returns {Layout}
 */
export function arrange(nodes, places, heights) {
  const graph = new Graph({ multigraph: true }).setGraph({ nodesep: 18, edgesep: 14, ranksep: 36, marginx: 4, marginy: 4 });
  const heightOf = (/** @type {number} */ place) => Math.max(NODE.height, heights.get(place) ?? 0);
  for (const place of places) {
    graph.setNode(String(place), { width: NODE.width, height: heightOf(place) });
    nodes[place].inputs.forEach((input, side) => graph.setEdge(String(input), String(place), {}, String(side)));
  }
  layout(graph);
  /** @type {(name: string | number) => Point} */
  const centre = (name) => graph.node(String(name));
  /** @type {Map<number, number>} The height of each row, by its middle. */
  const rows = new Map();
  for (const place of places) rows.set(centre(place).y, Math.max(rows.get(centre(place).y) ?? 0, heightOf(place)));
  const half = (/** @type {Point} */ { y }) => (rows.get(y) ?? 0) / 2;
  return {
    width: graph.graph().width,
    height: graph.graph().height,
    boxes: places.map((place) => {
      const middle = centre(place);
      return { place, x: middle.x - NODE.width / 2, y: middle.y - half(middle), height: 2 * half(middle) };
    }),
    wires: graph.edges().map((edge) => {
      const crossings = graph.edge(edge).points.slice(1, -1).filter((/** @type {Point} */ { y }) => rows.has(y));
      return { from: Number(edge.v), path: wire(centre(edge.v), crossings, centre(edge.w), half) };
    }),
  };
}

/**
 * Dagre keeps a gap for a wire in each row that it crosses. Going straight down through those, and
 * bending only between rows, a wire meets no node.
 * @param {Point} from
 * @param {Point[]} crossings
 * @param {Point} to
 * @param {(point: Point) => number} half Of the height of its row.
 */
function wire(from, crossings, to, half) {
  let [path, last] = [`M${from.x},${from.y + half(from)}`, from];
  for (const next of [...crossings, to]) {
    const top = next.y - half(next);
    const middle = (last.y + half(last) + top) / 2;
    path += `C${last.x},${middle} ${next.x},${middle} ${next.x},${top}`;
    if (next !== to) path += `V${next.y + half(next)}`;
    last = next;
  }
  return path;
}
