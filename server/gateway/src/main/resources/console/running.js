// What every gateway is working on.

import { json } from "./api.js";
import { bar, button, byId, card, chip, html, millis, note, shapeLink, table } from "./dom.js";
import { show, whenGone } from "./redraw.js";

/** The ids that were cancelled from here. Such a request is usually over before it is listed again. */
const cancelled = new Set();

async function cancel(id) {
  await json(`queries/${id}`, { method: "DELETE" });
  cancelled.add(id);
}

export async function runningPage(act) {
  const { queries, unlisted, silent } = await json("queries/all");
  const rows = queries.map((query) => [
    millis(query.seconds * 1000),
    whenGone(chip(query.state), () => (cancelled.has(query.id) ? "cancelled" : "ended")),
    query.gateway,
    [query.caller, html("small", {}, query.client)],
    query.shape && shapeLink(query.shape),
    html("pre", {}, query.text),
    button("Cancel", () => act(() => cancel(query.id))),
  ]);
  return () =>
    show(
      byId("running"),
      card(
        bar("Running"),
        table(["For", "State", "Gateway", "Caller", "Shape", "Text", ""], rows, queries.map((query) => query.id)),
        rows.length === 0 && note("Nothing is running."),
        unlisted > 0 && note(`Newer requests that are not listed: ${unlisted}.`),
        silent.length > 0 && note(`These gateways do not answer: ${silent.join(", ")}.`),
      ),
    );
}
