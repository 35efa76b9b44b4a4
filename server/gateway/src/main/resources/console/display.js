// Lets rows that pair keys with numbers, as those of a GROUP BY do, be seen as a chart.

import { button, count, html, note } from "./dom.js";
import { barChart, lineChart, numberOf } from "./plots.js";

const CHARTS = { Table: null, Bars: barChart, Line: lineChart };
const NONE = -1;

/** Gives the table with a choice of charts, or alone if the rows make none. With `isCut`, the answer has more rows. */
export function withCharts(table, headings, rows, isCut) {
  const columns = [...headings.keys()];
  const isNumber = (cell) => Number.isFinite(numberOf(cell));
  const numeric = columns.filter((column) => rows.some((row) => isNumber(row[column])));
  if (columns.length < 2 || numeric.length === 0) return table;

  // Aggregates usually come last. A second key is needed only if the first one repeats.
  const keys = columns.filter((column) => column !== numeric.at(-1));
  const distinct = (...of) => new Set(rows.map((row) => of.map((column) => row[column]).join("\t"))).size;
  const isNameOfFirst = (column) =>
    rows[0][column].startsWith('"') && !numeric.includes(column) && distinct(column) === distinct(keys[0], column);
  const firstKey = (rows[0][keys[0]].startsWith("<") ? keys.find(isNameOfFirst) : null) ?? keys[0];
  const secondKey = keys.find((column) => distinct(firstKey, column) > distinct(firstKey)) ?? NONE;

  const choice = (offered, chosen) =>
    Object.assign(
      html("select", { change: () => draw() }, offered.map((value) => html("option", { value }, headings[value] ?? "nothing"))),
      { value: chosen },
    );
  const [value, key, series] = [choice(numeric, numeric.at(-1)), choice(columns, firstKey), choice([NONE, ...columns], secondKey)];
  const axes = html(
    "span",
    { class: "axes" },
    html("label", {}, "Show ", value),
    html("label", {}, "by ", key),
    columns.length > 2 && html("label", {}, "and by ", series),
  );
  const plot = html("div", { class: "chart plot" });
  let chosen = "Table";
  const buttons = Object.keys(CHARTS).map((name) =>
    button(name, () => {
      chosen = name;
      draw();
    }),
  );

  function draw() {
    const chart = CHARTS[chosen];
    for (const each of buttons) each.ariaPressed = each.textContent === chosen;
    table.hidden = chart != null;
    plot.hidden = axes.hidden = chart == null;
    if (!chart) return;
    const points = rows.map((row) => ({
      key: row[key.value],
      series: row[series.value],
      number: row[value.value],
      value: numberOf(row[value.value]),
    }));
    const missing = rows.filter((row) => !isNumber(row[value.value])).length;
    plot.replaceChildren(
      html(
        "div",
        {},
        chart(points, plot.clientWidth, isCut),
        missing > 0 && note(`Rows left out for lack of a number: ${count(missing)}.`),
        isCut && note(`The chart is of the first ${count(rows.length)} rows only. The answer has more.`),
      ),
    );
  }

  draw();
  return [html("div", { class: "bar" }, html("span", { class: "switch" }, buttons), axes), table, plot];
}
