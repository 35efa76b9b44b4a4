// Runs a query again at its table's version, and saves its whole answer as a file.

import { brokeOff, call, form } from "./api.js";
import { button, html } from "./dom.js";
import { notify } from "./notices.js";

// Label, the gateway's format, file ending. "spreadsheet" is CSV in which no cell can be a formula.
const TABLE_FORMATS = [
  ["CSV", "spreadsheet", "csv"],
  ["Exact CSV", "csv", "exact.csv"],
  ["JSON", "json", "json"],
  ["XML", "xml", "xml"],
];
export const CSV_NOTE =
  "CSV puts an apostrophe before text that a spreadsheet would run as a formula. Exact CSV changes nothing, and is for programs.";
const GRAPH_FORMATS = [["Turtle", "ttl", "ttl"], ["N-Triples", "nt", "nt"], ["JSON-LD", "jsonld", "jsonld"]];

/** A version is kept for only about a minute. */
function answerAt(version, fields, signal) {
  const ask = (more) => call("sparql", { ...form({ ...fields, ...more }), signal });
  return ask({ version }).catch((failure) => (failure.code === "VERSION_GONE" ? ask({}) : Promise.reject(failure)));
}

export function downloads(request, version, isGraph) {
  const formats = isGraph ? GRAPH_FORMATS : TABLE_FORMATS;
  const status = html("span", { role: "status" }, "Download");
  let running;
  const stop = Object.assign(button("Stop download", () => running.abort()), { hidden: true });
  const save = async (format, ending) => {
    running = new AbortController();
    status.textContent = "Downloading…";
    setBusy(true);
    try {
      const response = await answerAt(version, { ...request, format }, running.signal);
      const file = await response.blob().catch(brokeOff);
      const href = URL.createObjectURL(file);
      html("a", { href, download: `results.${ending}` }).click();
      URL.revokeObjectURL(href);
      const saved = response.headers.get("Hindsight-Version");
      status.textContent = saved === version ? "Download" : `The file has version ${saved}, since the table's is no longer kept`;
    } catch (failure) {
      status.textContent = running.signal.aborted ? "The download was stopped" : `Nothing was saved: ${failure.message}`;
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
