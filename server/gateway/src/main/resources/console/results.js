// An answer as a table. It is read line by line, so a huge one costs only its first rows.

import { call, form } from "./api.js";
import { button, card, chip, count, html, millis, note, shapeLink, table } from "./dom.js";
import { notify } from "./notices.js";

const SHOWN_ROWS = 1000;
const SHOWN_CHARACTERS = 2000;
const XSD = "http://www.w3.org/2001/XMLSchema#";
const ESCAPES = { t: "\t", n: "\n", r: "\r", b: "\b", f: "\f" };

// Label, the gateway's format, file ending. "spreadsheet" is CSV in which no cell can be a formula.
const TABLE_FORMATS = [
  ["CSV", "spreadsheet", "csv"],
  ["Exact CSV", "csv", "exact.csv"],
  ["JSON", "json", "json"],
  ["XML", "xml", "xml"],
];
const CSV_NOTE =
  "CSV puts an apostrophe before text that a spreadsheet would run as a formula. Exact CSV changes nothing, and is for programs.";
const GRAPH_FORMATS = [["Turtle", "ttl", "ttl"], ["N-Triples", "nt", "nt"], ["JSON-LD", "jsonld", "jsonld"]];

async function firstLines(response, most) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let lines = [""];
  while (lines.length <= most) {
    const { done, value } = await reader.read();
    if (done) return lines.at(-1) === "" ? lines.slice(0, -1) : lines;
    const [rest, ...more] = value.split("\n");
    lines = [...lines.slice(0, -1), lines.at(-1) + rest, ...more];
  }
  await reader.cancel();
  return lines.slice(0, most);
}

function shorten(iri, prefixes) {
  const match = Object.entries(prefixes).find(([, namespace]) => iri.startsWith(namespace));
  return match ? `${match[0]}:${iri.slice(match[1].length)}` : iri;
}

/** Draws a term that is written as in N-Triples. */
function term(text, prefixes) {
  if (text.startsWith("<")) {
    const iri = text.slice(1, -1);
    const link = /^https?:\/\//i.test(iri) ? { href: iri, target: "_blank", rel: "noopener noreferrer" } : {};
    return html("a", { class: "iri", title: iri, ...link }, shorten(iri, prefixes));
  }
  if (!text.startsWith('"')) return text;
  const end = text.lastIndexOf('"');
  const value = text
    .slice(1, end)
    .replace(/\\(?:u(....)|(.))/g, (_, code, letter) =>
      code ? String.fromCharCode(parseInt(code, 16)) : (ESCAPES[letter] ?? letter),
    );
  const suffix = text.slice(end + 1);
  const hidden = value.length - SHOWN_CHARACTERS;
  return [
    html("span", { class: "literal" }, value.slice(0, SHOWN_CHARACTERS)),
    hidden > 0 && html("small", {}, `and ${count(hidden)} more characters`),
    suffix && html("small", {}, suffix.startsWith("^^") ? shorten(suffix.slice(3, -1), prefixes) : suffix),
  ];
}

function downloads(request, formats) {
  const status = html("span", { role: "status" }, "Download");
  let running;
  const stop = Object.assign(button("Stop download", () => running.abort()), { hidden: true });
  const save = async (format, ending) => {
    running = new AbortController();
    status.textContent = "Downloading…";
    setBusy(true);
    try {
      const file = await (await call("sparql", { ...form({ ...request, format }), signal: running.signal })).blob();
      const href = URL.createObjectURL(file);
      html("a", { href, download: `results.${ending}` }).click();
      URL.revokeObjectURL(href);
      status.textContent = "Download";
    } catch (failure) {
      status.textContent = running.signal.aborted ? "The download was stopped" : `The download failed: ${failure.message}`;
      if (!status.checkVisibility()) notify(html("span", {}, status.textContent));
    }
    setBusy(false);
  };
  const setBusy = (busy) => {
    stop.hidden = !busy;
    for (const each of buttons) each.disabled = busy;
  };
  const buttons = formats.map(([label, format, ending]) => button(label, () => save(format, ending)));
  return html("span", { class: "actions" }, status, stop, buttons);
}

export async function results(request, declared, signal) {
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
  const prefixes = { ...declared, xsd: XSD };
  const size =
    rows.length > SHOWN_ROWS
      ? `The first ${count(SHOWN_ROWS)} rows; a download has all`
      : `${count(rows.length)} ${rows.length === 1 ? "row" : "rows"}`;
  return card(
    html(
      "div",
      { class: "bar" },
      html("strong", {}, size),
      html("span", {}, took),
      html("span", {}, `version ${header("Version")}`),
      html("span", {}, "shape ", shapeLink(header("Shape"))),
      header("Plan-Source") && chip(`${header("Plan-Source")} plan`, header("Plan-Source")),
      downloads(request, isGraph ? GRAPH_FORMATS : TABLE_FORMATS),
    ),
    !isGraph && note(CSV_NOTE),
    table(headings, rows.slice(0, SHOWN_ROWS).map((row) => row.map((cell) => term(cell, prefixes)))),
  );
}
