// What has been learned: the list of shapes, and one shape's history.

import { json } from "./api.js";
import { chart } from "./chart.js";
import { brief, button, byId, chip, clock, count, html, millis, note, queries, shortId, table } from "./dom.js";
import { plan } from "./plan.js";
import { show } from "./redraw.js";

const LISTED_SHAPES = 200;

const state = (shape) => [chip(shape.source, shape.source), shape.pinned && chip("pinned", "pinned")];

function entry(shape, isChosen) {
  return html(
    "a",
    { class: "entry", "data-key": shape.id, href: `#shapes/${shape.id}`, "aria-current": isChosen },
    html("div", {}, shortId(shape.id), state(shape), html("span", {}, `${count(shape.queries)} × ${millis(shape.latencyMillis)}`)),
    html("small", {}, shape.patterns.map(brief).join(" · ")),
  );
}

function shapeClass(shape, each, pin) {
  const used = new Set([each.plan, each.baselinePlan, ...shape.changes.map((change) => change.plan)]);
  const plans = each.plans.toSorted((one, other) => other.runs - one.runs);
  return html(
    "div",
    { class: "card", "data-key": `${shape.id} ${each.class}` },
    html(
      "div",
      { class: "bar" },
      html("strong", {}, `Class ${each.class}`),
      chip(each.source, each.source),
      html("span", {}, queries(each.queries)),
    ),
    note(`Why this plan: ${each.why}.`),
    plan(each.steps),
    table(
      ["Plan", "Runs", "Work", "Latency", "Verdict", ""],
      plans.map((tried) => [
        [shortId(tried.plan), tried.plan === each.baselinePlan && chip("baseline", "baseline")],
        count(tried.runs),
        tried.meanWorkMicros > 0 ? millis(tried.meanWorkMicros / 1000) : "–",
        tried.latencyMillis > 0 ? millis(tried.latencyMillis) : "–",
        tried.plan === each.plan ? "in use" : tried.verdict,
        used.has(tried.plan) && button("Pin", () => pin(tried.plan)),
      ]),
      plans.map((tried) => tried.plan),
    ),
  );
}

function history(shape, act) {
  const post = (action) => act(() => json(`shapes/${shape.id}/${action}`, { method: "POST" }));
  const pin = (plan) => post(`pin?plan=${plan}`);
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
      html(
        "div",
        { class: "bar" },
        html("strong", {}, "Shape ", shortId(shape.id)),
        state(shape),
        html("span", {}, queries(shape.queries)),
        html(
          "span",
          { class: "actions" },
          button("Pin to baseline", () => pin("baseline")),
          Object.assign(button("Unpin", () => post("unpin")), { disabled: !shape.pinned }),
          button("Forget", forget),
        ),
      ),
      chart(shape.latency, shape.changes),
      changes.length > 0
        ? table(["#", "Time", "Class", "Plan", "Reason"], changes.reverse())
        : note("Its plan has never changed."),
    ),
    ...shape.classes.map((each) => shapeClass(shape, each, pin)),
  ];
}

export async function shapesPage(act, named) {
  const words = byId("shape-filter").value.trim().toLowerCase();
  const shapes = (await json("shapes"))
    .filter((shape) => `${shape.id} ${shape.patterns}`.toLowerCase().includes(words))
    .slice(0, LISTED_SHAPES);
  const id = named || shapes[0]?.id;
  const details = id
    ? await json(`shapes/${encodeURIComponent(id)}`).then(
        (shape) => history(shape, act),
        (failure) => [html("p", { class: "failure" }, failure.message)],
      )
    : [note("Shapes appear here as this gateway runs queries.")];
  return () => {
    // From now on it is this shape that is shown, even when another becomes the busiest.
    if (id && !named) window.history.replaceState(null, "", `#shapes/${id}`);
    show(byId("shape-list"), ...shapes.map((shape) => entry(shape, shape.id === id)));
    show(byId("shape"), ...details);
  };
}
