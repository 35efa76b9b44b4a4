// Stores with their replicas.

import { json } from "./api.js";
import { bar, byId, card, chip, count, failureNote, html, table } from "./dom.js";
import { show } from "./redraw.js";

function replica({ node, voter, serving, lag }) {
  const name = voter ? node : `${node} (follower)`;
  if (!serving) return chip(`${name}: down`, "bad");
  return lag > 0 ? chip(`${name}: ${count(lag)} behind`, "pinned") : chip(name, "good", "up to date");
}

function health(store, sources) {
  if (!store.readable) return chip("unreachable", "bad");
  if (sources.some((source) => source.store === store.name && source.tooOld))
    return chip("too old", "bad", "Its source has not been refreshed within its greatest age, so queries that need it fail.");
  return store.writable ? chip("serving", "good") : chip("read only", "pinned");
}

function storeCard([{ version, stores }, sources]) {
  const rows = stores.flatMap((store) =>
    store.shards.map((shard, index) => [
      ...(index === 0 ? [html("strong", {}, store.name), health(store, sources), count(store.graphs.length)] : ["", "", ""]),
      shard.name,
      count(shard.lastCommit),
      shard.replicas.map(replica),
    ]),
  );
  return card(
    bar("Stores", html("span", {}, `version ${count(version)}`)),
    table(["Store", "State", "Graphs", "Shard", "Last commit", "Replicas, and their lag in versions"], rows),
  );
}

/** Without the ledger there is no list of stores, and its error names only the last node that was tried. */
async function nodeCard(failure) {
  const { nodes } = failure.code === "LEDGER_UNREACHABLE" ? await json("nodes") : { nodes: [] };
  const down = nodes.filter((node) => !node.answers).map((node) => node.name);
  if (down.length === 0) throw failure;
  const state = (node) => (node.ready ? chip("ready", "good") : node.answers ? chip("waiting", "pinned") : chip("down", "bad"));
  return card(
    failureNote(`No store is served without a majority of the ledger. These nodes do not answer: ${down.join(", ")}.`),
    table(["Node", "State", "Roles"], nodes.map((node) => [node.name, state(node), node.roles.join(", ")])),
  );
}

export async function storesPage() {
  const content = await Promise.all([json("stores"), json("sources").catch(() => [])]).then(storeCard, nodeCard);
  return () => show(byId("stores"), content);
}
