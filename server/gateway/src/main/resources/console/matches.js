// Finds resources by their names.

import { describing, labelling, LABEL } from "./labels.js";
import { stringTerm } from "./snapshot.js";
import { caption, resourceTerm, valueOf } from "./terms.js";

const MOST_SHOWN = 30;
const MOST_LABELS = 100;

/** A search may have 64 words, and each that is typed is asked for in up to three ways. */
const MOST_WORDS = 16;

/** It errs toward too many: some scripts have a word for each character. */
const WORD = /[\p{sc=Han}\p{sc=Hiragana}\p{So}\p{No}]|[[\p{L}\p{M}\p{N}]--[\p{sc=Han}\p{sc=Hiragana}\p{No}]]{1,32}/gv;

/** Few letters are a few edits from too many other words. */
const editsFor = (word) => (word.length > 5 ? 2 : word.length > 3 ? 1 : 0);

/** Shorter ones, such as the R of (R)-warfarin, are too common to make a name near. */
const LEAST_TELLING_LETTERS = 3;

const trimmed = (word) => word.replace(/^[^\p{L}\p{N}]+|[^\p{L}\p{M}\p{N}]+$/gu, "");

function wordsIn(typed, separator) {
  const text = typed.normalize("NFC").toLowerCase();
  return text.slice(0, [...text.matchAll(WORD)][MOST_WORDS]?.index).split(separator).map(trimmed).filter(Boolean);
}

const escaped = (word) => word.replace(/[+\-&|!(){}[\]^"~*?:\\/]/g, "\\$&");

/** Lucene's syntax for a word that is whole, begun or misspelt. The scores of the three add up. */
const anyForm = (word) => `(${escaped(word)} OR ${escaped(word)}*${editsFor(word) > 0 ? ` OR ${escaped(word)}~${editsFor(word)}` : ""})`;

/**
 * Gives the best as `{ resource, name, matched, predicate, types, isNearest }`, and whether there may be more.
 * If no name has every word, it gives the nearest: those that are most made of some of the words.
 */
export async function findMatches(typed, snapshot, inProse = false) {
  const words = wordsIn(typed, /\s+/);
  const found = await search(words.map(inProse ? escaped : anyForm).join(" AND "), snapshot, inProse);
  const parts = wordsIn(typed, /[^\p{L}\p{M}\p{N}]+/u);
  if (inProse || found.matches.length > 0 || parts.length < 2 || resourceTerm(typed.replace(/^<(.*)>$/, "$1"))) return best(found);

  const telling = parts.filter((word) => word.length >= LEAST_TELLING_LETTERS);
  const nearest = await search(telling.map(anyForm).join(" OR "), snapshot, false);
  // A drug is mostly named before its salt or its form, so of equal names the one with the earlier word leads.
  const place = ({ matched }) => [...telling, ""].findIndex((word) => valueOf(matched).toLowerCase().includes(word));
  const score = (match) => Number(valueOf(match.score));
  nearest.matches.sort((one, other) => score(other) - score(one) || place(one) - place(other));
  return best({ ...nearest, matches: nearest.matches.map((match) => ({ ...match, isNearest: true })) });
}

const best = ({ matches, more }) => ({ matches: matches.slice(0, MOST_SHOWN), more: more || matches.length > MOST_SHOWN });

async function search(words, snapshot, inProse) {
  if (!words) return { matches: [], more: false };
  const labels = await labelling();
  const searched = inProse ? await describing() : labels;
  const hits = searched.union(
    (predicate, rank) => `(?resource ?score ?matched) text:query (${predicate} $words ${MOST_LABELS})
      BIND(${predicate} AS ?predicate) BIND(${rank} AS ?preference)`,
  );
  const keys = ["?resource", "?score", "?preference", "?predicate", "?matched"];
  const order = "ORDER BY DESC(?score) ?preference ?matched ?resource";
  const rows = await snapshot.select(
    `PREFIX text: <http://jena.apache.org/text#>
    SELECT ?resource ?score ?name ?predicate ?matched ?type ?typeName {
      ${labels.named(keys, `{ SELECT * { ${hits} } ${order} LIMIT ${MOST_LABELS} }`)}
      OPTIONAL { ?resource a ?type OPTIONAL { ?type <${LABEL}> ?typeName FILTER(LANG(?typeName) IN ("", "en", $language)) } }
    } ${order} ?type`,
    { ...labels.bindings, ...searched.bindings, words: stringTerm(words) },
  );
  const matches = [...Map.groupBy(rows, ({ resource }) => resource).values()].map((own) => ({
    ...own[0],
    types: [...new Map(own.filter(({ type }) => type).map(({ type, typeName }) => [type, caption(type, typeName)])).values()],
  }));
  const texts = new Set(rows.map(({ resource, predicate, matched }) => resource + predicate + matched));
  return { matches, more: texts.size === MOST_LABELS };
}
