// What Explain and Analyze show.

import { bar, card, chip, count, html, millis, note, shapeLink, shortId } from "./dom.js";
import { plan } from "./plan.js";
import { viewTable } from "./views.js";

function planCard(report, title = "Plan") {
  const { actual, predictedWorkMicros: predicted } = report;
  return card(
    bar(
      [title, " ", shortId(report.plan)],
      chip(report.source, report.source),
      html("span", {}, "shape ", shapeLink(report.shape)),
      predicted && html("span", {}, `predicted work ${millis(predicted.mean / 1000)}`),
    ),
    note(`Why this plan: ${report.why}.`),
    note(`Served (${report.served.by}): ${report.served.why}.`),
    report.reasoning?.unusedAxioms > 0 &&
      note(`Reasoning did not use ${count(report.reasoning.unusedAxioms)} of the schema's axioms:`),
    report.reasoning?.unused?.map((axiom) => note(axiom)),
    report.served.kept.used && viewTable(report.served.kept.views),
    actual &&
      note(
        `Ran in ${millis(actual.millis)}. Rows: ${count(actual.rows)}. Work: ${millis(actual.workMicros / 1000)}. `,
        `Requests: ${count(actual.requests)}. Stores asked: ${actual.stores.join(", ") || "none"}.`,
      ),
    plan(report.steps, report.sources.patterns, report.names, report.served.covered),
  );
}

const operationCard = ({ operation, where }) =>
  where ? planCard(where, `${operation}: plan`) : card(bar(operation), note("It has no WHERE, so it needs no plan."));

export function explanation(report) {
  if (!report.operations) return planCard(report);
  return html(
    "div",
    {},
    note("Nothing was written. Each WHERE is shown on the data as it is now."),
    report.operations.map(operationCard),
  );
}
