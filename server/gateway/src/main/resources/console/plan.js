// Draws a plan: steps in the order that they run, with the blocks inside them indented.

import { brief, chip, count, html, millis, note, roughly } from "./dom.js";

const LISTED_STORES = 4;
const METHODS = { bind_subject: "by subject", bind_object: "by object", fetch: "fetched, joined here" };

function stores(source) {
  const { kept } = source;
  const skipped = Object.values(source.skipped).flat();
  const proofs = Object.entries(source.skipped).map(([proof, names]) => `${names.join(", ")}: ${proof}`);
  return [
    kept.length > LISTED_STORES
      ? chip(`${kept.length} stores`, "store", kept.join(", "))
      : kept.map((name) => chip(name, "store")),
    skipped.length > 0 &&
      html("details", { class: "skipped" }, html("summary", {}, `${skipped.length} skipped`), proofs.map((proof) => html("div", {}, proof))),
  ];
}

/** A bar on a logarithmic scale. */
function gauge(kind, rows, most, text) {
  if (rows == null) return null;
  const fill = html("i", { class: kind });
  fill.style.width = `${(75 * Math.log1p(rows)) / Math.log1p(most)}%`;
  return html("div", { class: "gauge", title: `${kind} rows` }, fill, text(rows));
}

/** A store gives no times for the steps that it runs together, so the first has them all. */
const time = ({ actualMillis, actualRowsIn }) =>
  html("div", { class: "time" }, actualMillis != null ? millis(actualMillis) : actualRowsIn > 0 && "with the above");

/** Puts the query's own words for ?v0 and $1. IRIs, which may hold such text, are passed over. */
const inOwnWords = (step, names) => step.replace(/<[^<>\s]*>|\?v\d+|\$\d+/g, (word) => names[word] ?? word);

export function plan(steps, sources = [], names = {}, covered = []) {
  if (steps.length === 0) return note("This plan has no steps.");
  const most = Math.max(10, ...steps.flatMap((step) => [step.estimatedRows ?? 0, step.actualRows ?? 0]));
  const timed = steps.some((step) => step.actualMillis != null);
  const drawStep = (step) => {
    const source = sources.find(({ item }) => item === step.item);
    return html(
      "li",
      {},
      html(
        "div",
        { class: "step" },
        html(
          "div",
          { class: "what" },
          html("code", { title: inOwnWords(step.step, names) }, brief(inOwnWords(step.step, names))),
          METHODS[step.method] && chip(METHODS[step.method]),
          step.mergesRows === false && chip("repeats kept"),
          ...(step.plannedShortcuts ?? []).map((name) => chip(name)),
          covered.some(({ item }) => item === step.item) && chip("on a copy", "good"),
          source && stores(source),
        ),
        html(
          "div",
          { class: "rows" },
          gauge("estimated", step.estimatedRows, most, roughly),
          gauge("actual", step.actualRows, most, count),
        ),
        timed && time(step),
      ),
      step.inner.map(drawBlock),
    );
  };
  const drawBlock = (block) => html("ol", {}, steps.filter((step) => step.block === block).map(drawStep));
  const inner = new Set(steps.flatMap((step) => step.inner));
  const outer = [...new Set(steps.map((step) => step.block))].filter((block) => !inner.has(block));
  const key = (kind) => steps[0][`${kind}Rows`] != null && [html("i", { class: kind }), `${kind} rows`];
  return html(
    "div",
    { class: "plan" },
    html("div", { class: "legend" }, key("estimated"), key("actual")),
    outer.map(drawBlock),
  );
}
