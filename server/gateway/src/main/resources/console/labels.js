// Which predicates give names to resources, and the SPARQL that picks the best name of each.

import { predicates } from "./names.js";
import { stringTerm } from "./snapshot.js";
import { localName } from "./terms.js";

export const LABEL = "http://www.w3.org/2000/01/rdf-schema#label";
const MOST_PREDICATES = 16;
const FRESH_MILLIS = 10_000;

// Most sources have a vocabulary of their own, so a predicate is known by the end of its IRI. Best first.
const KINDS = [
  /^pref(erred)?(label|name|term)$/,
  /^label$/,
  /^((full|common|generic|display|scientific|drug|gene)?name|title)$/,
  /^((gene|approved)?symbol|mnemonic)$/,
  /^(altlabel|alias|alternat(e|ive)(name|term)?|(short|brand|trade)name|(has)?(exact|related)?synonym)$/,
  /^(notation|hiddenlabel)$/,
];

/** Prose often has the only mention of a brand or a foreign name. */
const PROSE = [/^(description|definition|comment|summary)$/];

/** Those of some kinds that the caller's stores use, as terms, best first. */
async function predicatesOf(kinds, always = []) {
  const kindOf = (iri) => kinds.findIndex((kind) => kind.test(localName(iri).toLowerCase().replace(/[-_]/g, "")));
  const triples = new Map(always.map((iri) => [iri, Infinity]));
  for (const each of Object.values(await predicates(FRESH_MILLIS)).flat()) {
    if (kindOf(each.predicate) >= 0) triples.set(each.predicate, (triples.get(each.predicate) ?? 0) + each.triples);
  }
  return [...triples.keys()]
    .sort((one, other) => triples.get(other) - triples.get(one))
    .slice(0, MOST_PREDICATES)
    .sort((one, other) => kindOf(one) - kindOf(other) || (one < other ? -1 : 1))
    .map((iri) => `<${iri}>`);
}

function choiceOf(terms, variable) {
  return {
    predicates: terms,
    bindings: Object.fromEntries(terms.map((term, rank) => [variable + rank, term])),

    /** A pattern with a branch for each predicate, made from its variable and its rank. */
    union: (branch) => terms.map((_, rank) => `{ ${branch(`$${variable}${rank}`, rank)} }`).join(" UNION "),
  };
}

export const describing = async () => choiceOf(await predicatesOf(PROSE), "described");

export async function labelling() {
  const { predicates: terms, bindings, union } = choiceOf(await predicatesOf(KINDS, [LABEL]), "labelled");
  return {
    predicates: terms,

    /** What a query with `named` must be sent with. */
    bindings: { ...bindings, language: stringTerm(navigator.language.split("-")[0]) },
    union,

    /**
     * A subquery for the distinct `keys` of a pattern, and as ?name the best name of the first key.
     * Each label gets two leading characters, by which MIN prefers a predicate and then a language.
     */
    named: (keys, pattern) => `{
      SELECT ${keys.join(" ")} (SUBSTR(MIN(?ranked), 3) AS ?name) {
        ${pattern}
        OPTIONAL { ${union((predicate, rank) => `${keys[0]} ${predicate} ?label BIND("${rank.toString(36)}" AS ?rank)`)} }
        BIND(LANG(?label) AS ?tag)
        BIND(IF(LANGMATCHES(?tag, $language), "x", IF(?tag = "" || LANGMATCHES(?tag, "en"), "y", "z")) AS ?fit)
        BIND(CONCAT(?rank, ?fit, STR(?label)) AS ?ranked)
      } GROUP BY ${keys.join(" ")}
    }`,
  };
}
