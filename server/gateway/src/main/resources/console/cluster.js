// Stores with their replicas, and running queries.

import { json } from "./api.js";
import { button, byId, card, chip, count, html, millis, note, shapeLink, table } from "./dom.js";
import { show } from "./redraw.js";

function replica({ node, voter, serving, lag }) {
  const name = voter ? node : `${node} (follower)`;
  if (!serving) return chip(`${name}: down`, "bad");
  return lag > 0 ? chip(`${name}: ${count(lag)} behind`, "pinned") : chip(name, "good", "up to date");
}

function health(store) {
  if (!store.readable) return chip("unreachable", "bad");
  return store.writable ? chip("serving", "good") : chip("read only", "pinned");
}

export async function storesPage() {
  const { version, stores } = await json("stores");
  const rows = stores.flatMap((store) =>
    store.shards.map((shard, index) => [
      ...(index === 0 ? [html("strong", {}, store.name), health(store), count(store.graphs.length)] : ["", "", ""]),
      shard.shard,
      count(shard.lastCommit),
      shard.replicas.map(replica),
    ]),
  );
  return () =>
    show(
      byId("stores"),
      card(
        html("div", { class: "bar" }, html("strong", {}, "Stores"), html("span", {}, `version ${count(version)}`)),
        table(["Store", "State", "Graphs", "Shard", "Last commit", "Replicas, and their lag in versions"], rows),
      ),
    );
}

export async function runningPage(act) {
  const { queries } = await json("queries");
  const rows = queries.map((query) => [
    millis(query.seconds * 1000),
    chip(query.state),
    [query.caller, html("small", {}, query.client)],
    query.shape && shapeLink(query.shape),
    html("pre", {}, query.text),
    button("Cancel", () => act(() => json(`queries/${query.id}`, { method: "DELETE" }))),
  ]);
  return () =>
    show(
      byId("running"),
      card(
        html("div", { class: "bar" }, html("strong", {}, "Running on this gateway")),
        table(["For", "State", "Caller", "Shape", "Text", ""], rows, queries.map((query) => query.id)),
        rows.length === 0 && note("Nothing is running."),
      ),
    );
}
