// Views: the aggregates that the gateways keep, why, and what they cost and save.

import { json } from "./api.js";
import { bar, byId, card, chip, count, millis, note, shapeLink, size, table } from "./dom.js";
import { show } from "./redraw.js";

const time = (seconds) => millis(1000 * seconds);

const cost = (view) => view.fillSeconds + view.upkeepSeconds + view.readSeconds;

function constants({ keyedBy, testedOnRead, oneViewForEach, constants: values = [] }) {
  return [
    ["keyed by", keyedBy],
    ["tests", testedOnRead],
    ["one view for each", oneViewForEach.map((name, index) => (values[index] ? `${name} (here ${values[index]})` : name))],
  ]
    .filter(([, names]) => names.length > 0)
    .map(([role, names]) => `${role} ${names.join(", ")}`)
    .join("; ");
}

/** A token with few rights is told no figures. */
const figures = (view) =>
  "why" in view
    ? [view.gateway ?? "", view.why, count(view.partitions), size(view.bytes), count(view.answers), time(cost(view)), time(view.savedSeconds)]
    : Array(7).fill("");

export const viewTable = (views) =>
  table(
    ["Shape", "Keeps", "Constants", "Gateway", "Why", "Partitions", "Memory", "Answers", "Cost", "Saved"],
    views.map((view) => [shapeLink(view.shape), view.keeps, constants(view), ...figures(view)]),
  );

export async function viewsPage() {
  const { silent, views } = await json("views");
  const total = (of) => views.reduce((sum, view) => sum + of(view), 0);
  return () =>
    show(
      byId("views"),
      card(
        bar(
          "Views",
          chip(size(total((view) => view.bytes))),
          chip(`cost ${time(total(cost))}`),
          chip(`saved ${time(total((view) => view.savedSeconds))}`),
        ),
        silent.length > 0 && note(`No answer from ${silent.join(", ")}.`),
        views.length > 0 ? viewTable(views) : note("None yet. A heavy aggregate gets a view when it recurs."),
      ),
    );
}
