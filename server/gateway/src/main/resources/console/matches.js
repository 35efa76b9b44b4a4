// Finds resources by their names.

import { describing, labelling, LABEL } from "./labels.js";
import { stringTerm } from "./snapshot.js";
import { caption } from "./terms.js";

const MOST_SHOWN = 30;
const MOST_LABELS = 100;

/** A search may have 64 words, and each that is typed is asked for in up to three ways. */
const MOST_WORDS = 16;

/** It errs toward too many: some scripts have a word for each character. */
const WORD = /[\p{sc=Han}\p{sc=Hiragana}\p{So}\p{No}]|[[\p{L}\p{M}\p{N}]--[\p{sc=Han}\p{sc=Hiragana}\p{No}]]{1,32}/gv;

/** Few letters are a few edits from too many other words. */
const editsFor = (word) => (word.length > 5 ? 2 : word.length > 3 ? 1 : 0);

/** Lucene's syntax for texts with every word: whole, or in a name also begun or misspelt. The scores of the three add up. */
function searchFor(typed, inProse) {
  const text = typed.normalize("NFC").toLowerCase();
  return text
    .slice(0, [...text.matchAll(WORD)][MOST_WORDS]?.index)
    .split(/\s+/)
    .map((word) => word.replace(/^[^\p{L}\p{N}]+|[^\p{L}\p{M}\p{N}]+$/gu, ""))
    .filter(Boolean)
    .map((word) => {
      const escaped = word.replace(/[+\-&|!(){}[\]^"~*?:\\/]/g, "\\$&");
      if (inProse) return escaped;
      return `(${escaped} OR ${escaped}*${editsFor(word) > 0 ? ` OR ${escaped}~${editsFor(word)}` : ""})`;
    })
    .join(" AND ");
}

/** Gives the best as `{ resource, name, matched, predicate, types }`, and whether there may be more. */
export async function findMatches(typed, snapshot, inProse = false) {
  const words = searchFor(typed, inProse);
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
    SELECT ?resource ?name ?predicate ?matched ?type ?typeName {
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
  return { matches: matches.slice(0, MOST_SHOWN), more: matches.length > MOST_SHOWN || texts.size === MOST_LABELS };
}
