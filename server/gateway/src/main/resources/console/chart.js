// Latency over time, on a logarithmic scale, with the changes that may bear on it.

import { clock, dayAndTime, html, millis, note, queries, svg } from "./dom.js";

const [WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM] = [820, 220, 58, 30, 28, 22];
const LEAST_SPAN_MILLIS = 30_000;
const DAY_MILLIS = 86_400_000;

/** A shape's lines. The kind chooses the colour. */
const PLANS = [
  { kind: "baseline", label: "baseline", value: (period) => period.baselineMillis, runs: (period) => period.queries - period.learned },
  { kind: "learned", label: "learned", value: (period) => period.learnedMillis, runs: (period) => period.learned },
];

/** Round values that enclose these. */
function ticks(values) {
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const leads = high / low > 100 ? [1] : [1, 2, 5];
  const all = Array.from({ length: 14 }, (_, at) => leads.map((lead) => lead * 10 ** (at - 5))).flat();
  return all.slice(all.findLastIndex((tick) => tick < low), all.findIndex((tick) => tick > high) + 1);
}

export function chart(periods, changes, lines = PLANS) {
  const points = (line) =>
    periods
      .map((period, index) => ({
        continues: index > 0 && line.value(periods[index - 1]) > 0,
        time: Date.parse(period.time),
        value: line.value(period),
        runs: line.runs(period),
      }))
      .filter(({ value }) => value > 0);
  const all = lines.flatMap(points);
  if (all.length === 0) return note("No query of this shape has finished on this gateway yet.");

  const start = Date.parse(periods[0].time);
  const times = [...periods, ...changes].map(({ time }) => Date.parse(time));
  const end = Math.max(start + LEAST_SPAN_MILLIS, ...times);
  const when = end - start < DAY_MILLIS ? clock : dayAndTime;
  const levels = ticks(all.map(({ value }) => value));
  const x = (time) => LEFT + ((time - start) / (end - start)) * (WIDTH - LEFT - RIGHT);
  const y = (value) =>
    HEIGHT - BOTTOM - (Math.log(value / levels[0]) / Math.log(levels.at(-1) / levels[0])) * (HEIGHT - TOP - BOTTOM);

  const series = (kind, own) =>
    svg(
      "g",
      { class: `series ${kind}` },
      svg("path", { d: own.map((at) => `${at.continues ? "L" : "M"}${x(at.time)},${y(at.value)}`).join("") }),
      own.map(({ time, value, runs }) =>
        svg(
          "circle",
          { cx: x(time), cy: y(value), r: 2.5 },
          svg("title", {}, `${when(time)}: ${millis(value)}, ${queries(runs)}`),
        ),
      ),
    );
  const marker = (change, index) => {
    const at = x(Date.parse(change.time));
    return (
      at >= LEFT &&
      svg(
        "g",
        { class: "change" },
        svg("title", {}, `${when(change.time)}: ${change.reason}`),
        svg("line", { x1: at, x2: at, y1: TOP - 8, y2: HEIGHT - BOTTOM }),
        svg("circle", { cx: at, cy: 11, r: 9 }),
        svg("text", { x: at, y: 15 }, index + 1),
      )
    );
  };
  return html(
    "div",
    { class: "chart scroll" },
    svg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Latency over time" },
      levels.map((level) => [
        svg("line", { class: "grid", x1: LEFT, x2: WIDTH - RIGHT, y1: y(level), y2: y(level) }),
        svg("text", { class: "level", x: LEFT - 8, y: y(level) + 4 }, millis(level)),
      ]),
      [0, 1, 2, 3, 4]
        .map((quarter) => start + (quarter * (end - start)) / 4)
        .map((time) => svg("text", { x: x(time), y: HEIGHT - 4 }, when(time))),
      changes.map(marker),
      lines.map((line) => series(line.kind, points(line))),
    ),
    html("div", { class: "legend" }, lines.map(({ kind, label }) => [html("i", { class: kind }), label])),
  );
}
