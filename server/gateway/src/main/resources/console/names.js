// The data's own classes and predicates. They are fetched once for each token, or when asked anew.

import { form, json, token } from "./api.js";

export const MOST_CLASSES = 1000;

const CLASSES = `SELECT ?class (COUNT(*) AS ?members) (SAMPLE(?member) AS ?example) { ?member a ?class FILTER isIRI(?class) }
GROUP BY ?class ORDER BY DESC(?members) LIMIT ${MOST_CLASSES}`;

function remembered(fetchIt) {
  let known;
  return (anew) => {
    if (anew || known?.token !== token()) {
      const own = (known = { token: token(), answer: fetchIt() });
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
  const { results } = await json("sparql", form({ query: CLASSES, format: "json", timeout: 60 }));
  return results.bindings.map((row) => ({
    iri: row.class.value,
    members: Number(row.members.value),
    example: row.example.value,
  }));
});
