// One shape's history, its classes with their plans, and the buttons that steer it.

import { json } from "./api.js";
import { chart } from "./chart.js";
import { bar, brief, button, chip, clock, count, html, millis, note, queries, shortId, table } from "./dom.js";
import { plan } from "./plan.js";

const MEANS =
  "Each plan's means are over the queries that it happened to run, light or heavy. Only a trial compares two plans on the same queries.";

export const state = (shape) => [chip(shape.source, shape.source), shape.pinned && chip("pinned", "pinned")];

function shapeClass(shape, each, post) {
  const steer = (order, more) => post(order, { ...more, class: each.class });
  const used = new Set([each.plan, each.baselinePlan, ...shape.changes.map((change) => change.plan)]);
  const plans = each.plans.toSorted((one, other) => other.runs - one.runs);
  return html(
    "div",
    { class: "card", "data-key": `${shape.id} ${each.class}` },
    bar(
      `Class ${each.class}`,
      state(each),
      html("span", {}, queries(each.queries)),
      each.ownPin && html("span", { class: "actions" }, button("Unpin this class", () => steer("unpin"))),
    ),
    note(`Its queries: ${brief(each.meaning)}.`),
    note(`Why this plan: ${each.why}.`),
    plan(each.steps),
    table(
      ["Plan", "Runs", "Mean work", "Mean latency", "Verdict", ""],
      plans.map((tried) => [
        [shortId(tried.plan), tried.plan === each.baselinePlan && chip("baseline", "baseline")],
        count(tried.runs),
        tried.meanWorkMicros > 0 ? millis(tried.meanWorkMicros / 1000) : "–",
        tried.latencyMillis > 0 ? millis(tried.latencyMillis) : "–",
        tried.plan === each.plan ? "in use" : tried.verdict,
        used.has(tried.plan) && button("Pin for this class", () => steer("pin", { plan: tried.plan })),
      ]),
      plans.map((tried) => tried.plan),
    ),
    plans.length > 1 && note(MEANS),
  );
}

export function history(shape, act) {
  const post = (order, fields) =>
    act(() => json(`shapes/${shape.id}/${order}?${new URLSearchParams(fields)}`, { method: "POST" }));
  const forget = () =>
    confirm("Drop this shape's pin and learned plans on every gateway?") &&
    post("forget");
  const changes = shape.changes.map((change, index) => [
    index + 1,
    clock(change.time),
    change.class,
    shortId(change.plan),
    change.reason,
  ]);
  return [
    html(
      "div",
      { class: "card", "data-key": shape.id },
      bar(
        ["Shape ", shortId(shape.id)],
        state(shape),
        html("span", {}, queries(shape.queries + shape.cached), shape.cached > 0 && `, ${count(shape.cached)} from the cache`),
        html(
          "span",
          { class: "actions" },
          button("Pin to baseline", () => post("pin", { plan: "baseline" })),
          Object.assign(button("Unpin", () => post("unpin")), { disabled: !shape.pinned }),
          button("Forget", forget),
        ),
      ),
      chart(shape.latency, shape.changes),
      changes.length > 0
        ? table(["#", "Time", "Class", "Plan", "Reason"], changes.reverse())
        : note("Its plan has never changed."),
    ),
    ...shape.classes.map((each) => shapeClass(shape, each, post)),
  ];
}
