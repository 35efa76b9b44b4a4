// An answer as a table. It is read line by line, so a huge one costs only its first rows.

import { brokeOff, call, form } from "./api.js";
import { withCharts } from "./display.js";
import { bar, card, chip, count, html, millis, note, shapeLink, table } from "./dom.js";
import { CSV_NOTE, downloads } from "./downloads.js";
import { term } from "./terms.js";

const SHOWN_ROWS = 1000;

async function firstLines(response, most) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let lines = [""];
  while (lines.length <= most) {
    const { done, value } = await reader.read().catch(brokeOff);
    if (done) return lines.at(-1) === "" ? lines.slice(0, -1) : lines;
    const [rest, ...more] = value.split("\n");
    lines = [...lines.slice(0, -1), lines.at(-1) + rest, ...more];
  }
  await reader.cancel();
  return lines.slice(0, most);
}

export async function results(request, prefixes, signal) {
  const began = performance.now();
  const headers = { Accept: "text/tab-separated-values, application/n-triples" };
  const response = await call("sparql", { ...form(request), headers, signal });
  const lines = await firstLines(response, SHOWN_ROWS + 2);
  const took = millis(performance.now() - began);
  const isGraph = response.headers.get("Content-Type").includes("n-triples");
  const [headings, ...rows] = isGraph
    ? [["subject", "predicate", "object"], ...lines.map((line) => /^([^ ]+) ([^ ]+) (.*) \.$/s.exec(line).slice(1))]
    : lines.map((line) => line.split("\t"));
  const header = (name) => response.headers.get(`Hindsight-${name}`);
  const size =
    rows.length > SHOWN_ROWS
      ? `The first ${count(SHOWN_ROWS)} rows; a download has all`
      : `${count(rows.length)} ${rows.length === 1 ? "row" : "rows"}`;
  const shown = rows.slice(0, SHOWN_ROWS);
  const cells = table(headings, shown.map((row) => row.map((cell) => term(cell, prefixes))));
  return card(
    bar(
      size,
      html("span", {}, took),
      html("span", {}, `version ${header("Version")}`),
      html("span", {}, "shape ", shapeLink(header("Shape"))),
      header("Plan-Source") && chip(`${header("Plan-Source")} plan`, header("Plan-Source")),
      downloads(request, header("Version"), isGraph),
    ),
    header("Unused-Axioms") && note(`Reasoning did not use ${header("Unused-Axioms")} of the schema's axioms. Explain lists them.`),
    !isGraph && note(CSV_NOTE),
    isGraph ? cells : withCharts(cells, headings, shown, rows.length > SHOWN_ROWS),
  );
}
