// Draws shortest paths as one diagram. They are all of one length, so each node has its column.

import { html, svg } from "./dom.js";
import { clipped, resourceAddress, valueOf } from "./terms.js";

const [BOX_WIDTH, BOX_HEIGHT, COLUMN, ROW, MARGIN] = [160, 26, 250, 36, 4];
const MOST_CHARACTERS = 22;
const PARALLEL_GAP = 5;

/** Each node lies near the middle of those before it, so that few lines cross. */
function placesOf(paths) {
  const rows = new Map([[paths[0][0].tail, 0]]);
  const columns = [[paths[0][0].tail]];
  paths[0].forEach((_, column) => {
    const arriving = Map.groupBy(paths.map((path) => path[column]), ({ head }) => head);
    const pull = (node) => arriving.get(node).reduce((sum, { tail }) => sum + rows.get(tail), 0) / arriving.get(node).length;
    const nodes = [...arriving.keys()].sort((one, other) => pull(one) - pull(other));
    nodes.forEach((node, row) => rows.set(node, row - (nodes.length - 1) / 2));
    columns.push(nodes);
  });
  const height = ROW * Math.max(...columns.map((nodes) => nodes.length));
  const places = columns.flatMap((nodes, column) => nodes.map((node) => [node, { x: MARGIN + column * COLUMN, y: height / 2 + rows.get(node) * ROW }]));
  return { places: new Map(places), width: 2 * MARGIN + paths[0].length * COLUMN + BOX_WIDTH, height };
}

/** `nameOf` gives a term's words, and `hueOf` a predicate's class. */
export function diagram(paths, nameOf, hueOf) {
  const { places, width, height } = placesOf(paths);
  const steps = [...new Map(paths.flat().map((step) => [JSON.stringify(step), step])).values()];
  const parallel = [...Map.groupBy(steps, ({ tail, head }) => `${tail} ${head}`).values()];

  function line({ tail, property, head, isBackward }, index, all) {
    const shift = (index - (all.length - 1) / 2) * Math.min(PARALLEL_GAP, BOX_HEIGHT / all.length);
    const [x1, y1, x2, y2] = [places.get(tail).x + BOX_WIDTH, places.get(tail).y + shift, places.get(head).x, places.get(head).y + shift];
    const middle = (x1 + x2) / 2;
    const [subject, object] = isBackward ? [head, tail] : [tail, head];
    return svg(
      "g",
      { class: `edge ${hueOf(property)}` },
      svg("title", {}, `${nameOf(subject)} · ${nameOf(property)} · ${nameOf(object)}`),
      svg("path", { d: `M${x1},${y1}C${middle},${y1} ${middle},${y2} ${x2},${y2}` }),
      svg("path", { class: "tip", d: isBackward ? `M${x1},${y1}l8,-4v8z` : `M${x2},${y2}l-8,-4v8z` }),
    );
  }

  const box = ([node, { x, y }]) =>
    svg(
      "a",
      { class: "node", href: resourceAddress(node) },
      svg("title", {}, `${nameOf(node)}\n${valueOf(node)}`),
      svg("rect", { x, y: y - BOX_HEIGHT / 2, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 6 }),
      svg("text", { x: x + BOX_WIDTH / 2, y: y + 4 }, clipped(nameOf(node), MOST_CHARACTERS)),
    );
  return html(
    "div",
    { class: "diagram scroll" },
    svg("svg", { width, height, role: "img", "aria-label": "The paths that are listed below" }, parallel.map((own) => own.map(line)), [...places].map(box)),
  );
}
