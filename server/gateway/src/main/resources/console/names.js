// The data's own classes, predicates and graphs. They are fetched once for each token, and again
// for a caller who wants them younger than so many milliseconds.

import { json, token } from "./api.js";
import { Snapshot } from "./snapshot.js";
import { valueOf } from "./terms.js";

export const MOST_CLASSES = 1000;

const OWN_GRAPH = "urn:store:";
const HOMES_FRESH_MILLIS = 60_000;

const CLASSES = `SELECT ?class (COUNT(*) AS ?members) (SAMPLE(?member) AS ?example) { ?member a ?class FILTER isIRI(?class) }
GROUP BY ?class ORDER BY DESC(?members) LIMIT ${MOST_CLASSES}`;

function remembered(fetchIt) {
  let known;
  return (freshMillis = Infinity) => {
    if (known?.token !== token() || performance.now() - known.time >= freshMillis) {
      const own = (known = { token: token(), time: performance.now(), answer: fetchIt() });
      own.answer.catch(() => {
        if (known === own) known = undefined;
      });
    }
    return known.answer;
  };
}

/** By store, lists of `{ predicate, triples }`. */
export const predicates = remembered(async () => (await json("predicates")).stores);

export const classes = remembered(async () => {
  const rows = await new Snapshot().select(CLASSES, {});
  return rows.map((row) => ({ iri: valueOf(row.class), members: Number(valueOf(row.members)), example: row.example }));
});

const homes = remembered(async () => {
  const { stores } = await json("stores");
  const listed = new Map(stores.flatMap(({ name, graphs }) => graphs.map((graph) => [graph, name])));
  return (graph) => listed.get(graph) ?? stores.find(({ prefixes }) => prefixes.some((start) => graph.startsWith(start)))?.name;
});

/** Gives a function from these graphs to their stores. The list of all graphs may be long, so it is fetched only at need. */
export async function storesOf(graphs) {
  const others = graphs.filter((graph) => !graph.startsWith(OWN_GRAPH));
  let homeOf = others.length > 0 && (await homes(HOMES_FRESH_MILLIS));
  if (others.some((graph) => !homeOf(graph))) homeOf = await homes(0);
  return (graph) => (graph.startsWith(OWN_GRAPH) ? graph.slice(OWN_GRAPH.length) : (homeOf(graph) ?? graph));
}
