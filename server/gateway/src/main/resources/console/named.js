// Named queries: what their calls cost, which have slowed, and since what.

import { call, json } from "./api.js";
import { chart } from "./chart.js";
import { bar, byId, card, chip, count, dayAndTime, html, millis, note, roughly, table } from "./dom.js";
import { show } from "./redraw.js";

const LINES = [
  { kind: "learned", label: "median", value: (period) => period.medianMillis, runs: (period) => period.calls },
  { kind: "baseline", label: "99th percentile", value: (period) => period.p99Millis, runs: (period) => period.calls },
];

const FIGURES = ["Calls", "Failed", "Cached", "Median", "99th percentile", "CPU", "Rows"];

const figures = (of) =>
  of?.calls > 0
    ? [count(of.calls), count(of.failures), count(of.cached), millis(of.medianMillis), millis(of.p99Millis), of.meanCpuMillis == null ? "" : millis(of.meanCpuMillis), roughly(of.meanRows)]
    : ["0", ...Array(FIGURES.length - 1).fill("")];

const link = (name) => html("a", { href: `#named/${name}` }, name);

const causes = (of) => of.causes.map((cause) => cause.description).join(" and ");

const slowedCard = (queries) =>
  card(
    bar("Slowed"),
    queries.length === 0
      ? note("None has slowed.")
      : table(
          ["Name", "Since", "With", "Median", "CPU", "Rows"],
          queries.map(({ name, slowed }) => {
            const change = (key, as) => `${as(slowed.before[key])} to ${as(slowed.after[key])}`;
            return [
              link(name),
              dayAndTime(slowed.since),
              causes(slowed) || "no load or new plan",
              change("medianMillis", millis),
              slowed.after.meanCpuMillis == null ? "" : change("meanCpuMillis", millis),
              change("meanRows", roughly),
            ];
          }),
          queries.map(({ name }) => name),
        ),
  );

function historyCard(name, query) {
  const periods = (query?.periods ?? []).map((period) => ({ ...period, time: period.start }));
  const changes = periods.filter(causes).map((period) => ({ time: period.time, reason: causes(period) }));
  if (periods.length === 0) return card(bar(name), note("It has had no calls."));
  return card(
    bar(name, query.slowed && chip("slowed", "bad")),
    periods.some((period) => period.medianMillis > 0) && chart(periods, changes, LINES),
    table(
      ["From", ...FIGURES, "Began with"],
      periods.toReversed().map((period) => [dayAndTime(period.time), ...figures(period), causes(period)]),
      periods.toReversed().map((period) => period.time),
    ),
  );
}

/** A name that only plain queries have given has no text. */
const textOf = (name) =>
  call(`api/${encodeURIComponent(name)}/text`).then(
    (response) => response.text(),
    (failure) => {
      if (failure.status !== 404) throw failure;
    },
  );

function listCard(paths, queries) {
  const stored = new Map(Object.values(paths).map(({ get }) => [get.operationId, get.summary ?? ""]));
  const called = new Map(queries.map((query) => [query.name, query]));
  const names = [...new Set([...stored.keys(), ...called.keys()])].sort();
  return card(
    bar("Named queries", html("span", {}, "in the last 24 hours")),
    names.length === 0
      ? note("None yet. Store one with: hindsight api put NAME FILE")
      : table(
          ["Name", ...FIGURES, "Summary"],
          names.map((name) => [link(name), ...figures(called.get(name)?.day), stored.get(name) ?? ""]),
          names,
        ),
  );
}

/** All definitions may be megabytes, so they are fetched only when the page is opened. */
let definitions;

export async function namedPage(_, name, opened) {
  if (opened && !name) definitions = null;
  const [{ queries, silent }, text] = await Promise.all([
    json(name ? `history/${encodeURIComponent(name)}` : "history"),
    name ? textOf(name) : (definitions ??= await json("api")),
  ]);
  const slowed = queries.filter((query) => query.slowed);
  const parts = name
    ? [slowed.length > 0 && slowedCard(slowed), historyCard(name, queries[0]), text && card(bar("Text"), html("pre", {}, text))]
    : [slowedCard(slowed), listCard(definitions.paths, queries)];
  const gaps = silent.length > 0 && note(`The calls at these gateways are left out, since they do not answer: ${silent.join(", ")}.`);
  return () => show(byId("named"), ...[gaps, ...parts].filter(Boolean));
}
