// Where the graph's nodes and wires go. Dagre places them, in rows.

import { Graph, layout } from "./vendor/dagre.js";

/** @import { Api } from "./api.js" */
/** @typedef {{ x: number, y: number }} Point */
/**
 * @typedef {object} Layout
 * @property {number} width
 * @property {number} height
 * @property {(Point & { place: number })[]} boxes The top left corner of the node at each place.
 * @property {{ from: number, path: string }[]} wires
 */

export const NODE = { width: 196, height: 68 };

/**
 * @param {Api["GraphNode"][]} nodes
 * @param {number[]} places Those to show, with all their inputs.
 * @returns {Layout}
 */
export function arrange(nodes, places) {
  const graph = new Graph({ multigraph: true }).setGraph({ nodesep: 18, edgesep: 14, ranksep: 44, marginx: 4, marginy: 4 });
  for (const place of places) {
    graph.setNode(String(place), { ...NODE });
    nodes[place].inputs.forEach((input, side) => graph.setEdge(String(input), String(place), {}, String(side)));
  }
  layout(graph);
  /** @type {(name: string | number) => Point} */
  const centre = (name) => graph.node(String(name));
  const rows = new Set(places.map((place) => centre(place).y));
  return {
    width: graph.graph().width,
    height: graph.graph().height,
    boxes: places.map((place) => ({ place, x: centre(place).x - NODE.width / 2, y: centre(place).y - NODE.height / 2 })),
    wires: graph.edges().map((edge) => {
      const crossings = graph.edge(edge).points.slice(1, -1).filter((/** @type {Point} */ { y }) => rows.has(y));
      return { from: Number(edge.v), path: wire(centre(edge.v), crossings, centre(edge.w)) };
    }),
  };
}

/**
 * Dagre keeps a gap for a wire in each row that it crosses. Going straight down through those, and
 * bending only between rows, a wire meets no node.
 * @param {Point} from
 * @param {Point[]} crossings
 * @param {Point} to
 */
function wire(from, crossings, to) {
  const half = NODE.height / 2;
  let [path, last] = [`M${from.x},${from.y + half}`, from];
  for (const next of [...crossings, to]) {
    const middle = (last.y + next.y) / 2;
    path += `C${last.x},${middle} ${next.x},${middle} ${next.x},${next.y - half}`;
    if (next !== to) path += `V${next.y + half}`;
    last = next;
  }
  return path;
}
