// Who has used the gateways, and the requests that were slow.

import { json } from "./api.js";
import { bar, byId, card, clock, count, html, millis, note, shapeLink, table } from "./dom.js";
import { show } from "./redraw.js";

const seconds = (value) => millis(value * 1000);

const limit = (cores) => (cores ? `${cores} ${cores === 1 ? "core" : "cores"} a gateway` : "");

/** Only administrators may see what others use. */
const useOrNothing = () =>
  json("queries/clients").catch((failure) => {
    if (failure.status !== 403) throw failure;
  });

const useCard = ({ clients }) =>
  card(
    bar("Use by client"),
    table(
      ["Client", "CPU", "Limit", "Time limit", "Requests", "Refused", "Last refusal"],
      clients.map((use) => [
        use.client,
        seconds(use.cpuSeconds),
        limit(use.maxCores),
        use.maxTimeoutSeconds ? seconds(use.maxTimeoutSeconds) : "",
        count(use.requests),
        count(use.refusals),
        use.lastRefusal ?? "",
      ]),
      clients.map((use) => use.client),
    ),
    note("Since each gateway started."),
  );

export async function clientsPage() {
  const [use, { queries, silent }] = await Promise.all([useOrNothing(), json("queries/slow")]);
  const rows = queries.map((query) => [
    clock(query.ended),
    seconds(query.seconds),
    seconds(query.waitingSeconds),
    seconds(query.cpuSeconds),
    query.gateway,
    [query.caller, html("small", {}, query.client)],
    query.shape && shapeLink(query.shape),
    html("pre", {}, query.text),
  ]);
  const headings = ["Ended", "Took", "Waiting", "CPU", "Gateway", "Caller", "Shape", "Text"];
  return () =>
    show(
      byId("clients"),
      ...(use ? [useCard(use)] : []),
      card(
        bar("Slow requests"),
        table(headings, rows, queries.map((query) => query.id)),
        rows.length === 0 && note("None has taken over 2 s."),
        silent.length > 0 && note(`These gateways do not answer: ${silent.join(", ")}.`),
      ),
    );
}
