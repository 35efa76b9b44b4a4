// What has been learned: the list of shapes, busiest first.

import { json } from "./api.js";
import { brief, byId, count, failureNote, html, millis, note, shortId } from "./dom.js";
import { show } from "./redraw.js";
import { history, state } from "./shape.js";

const LISTED_SHAPES = 200;

const patterns = (shape) => shape.patterns.map(brief).join(" · ");

/** The latency is that of a run, which says little of a shape that is mostly answered from the cache. */
const traffic = ({ queries, cached, latencyMillis }) =>
  `${count(queries + cached)} × ${cached > queries ? "cached" : millis(latencyMillis)}`;

function entry(shape, isChosen) {
  return html(
    "a",
    { class: "entry", "data-key": shape.id, href: `#shapes/${shape.id}`, "aria-current": isChosen },
    html("div", {}, shortId(shape.id), state(shape), html("span", {}, traffic(shape))),
    html("small", {}, patterns(shape)),
  );
}

/** By what the list prints, and by the id and the IRIs that it shortens. */
function matches(shape, words) {
  const text = `${entry(shape).textContent} ${shape.id} ${shape.patterns}`.toLowerCase();
  return words.every((word) => text.includes(word));
}

export async function shapesPage(act, named) {
  const words = byId("shape-filter").value.toLowerCase().split(/\s+/);
  const all = await json("shapes");
  const shapes = all.filter((shape) => matches(shape, words)).slice(0, LISTED_SHAPES);
  const id = named || shapes[0]?.id;
  const details = id
    ? await json(`shapes/${encodeURIComponent(id)}`).then(
        (shape) => history(shape, act),
        (failure) => [failureNote(failure.message)],
      )
    : [note(all.length > 0 ? "No shape matches the filter." : "Shapes appear here as this gateway runs queries.")];
  return () => {
    // From now on it is this shape that is shown, even when another becomes the busiest.
    if (id && !named) window.history.replaceState(null, "", `#shapes/${id}`);
    show(byId("shape-list"), ...shapes.map((shape) => entry(shape, shape.id === id)));
    show(byId("shape"), ...details);
  };
}
