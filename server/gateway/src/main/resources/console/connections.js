// Finds the shortest paths between two resources, and the names along them.

import { labelling } from "./labels.js";
import { valueOf } from "./terms.js";

export const MOST_PATHS = 30;
export const MOST_STEPS = 8;

/** `write` gives what stands in the text for a term, given a name for it. */
export function searchText({ from, to, bothWays, avoided }, write) {
  const skipped = avoided.map((predicate, index) => write(predicate, `avoided${index}`));
  return `PREFIX path: <http://www.ontotext.com/path#>
SELECT ?path ?step ?start ?property ?end {
  SERVICE path:search {
    <urn:path> path:findPath path:shortestPath ;
      path:sourceNode ${write(from, "from")} ;
      path:destinationNode ${write(to, "to")} ;
      path:maxPathLength ${MOST_STEPS} ; path:bidirectional ${bothWays} ;
      path:startNode ?start ; path:propertyBinding ?property ; path:endNode ?end ;
      path:pathIndex ?path ; path:resultBindingIndex ?step .
    SERVICE <urn:path> {
      ?start ?property ?end
      FILTER(?property NOT IN (${skipped.join(", ")}) && !isLiteral(?end))
    }
  }
}
ORDER BY ?path ?step`;
}

/** Gives the first paths, each a list of `{ tail, property, head, isBackward }`, and whether there are more. */
export async function findPaths(question, snapshot) {
  const bindings = {};
  const text = searchText(question, (term, name) => ((bindings[name] = term), `$${name}`));
  const rows = await snapshot.select(`${text} LIMIT ${MOST_PATHS * MOST_STEPS + 1}`, bindings);
  const paths = [...Map.groupBy(rows, ({ path }) => valueOf(path)).values()].map((edges) => {
    let head = question.from;
    return edges.map(({ start, property, end }) => {
      const tail = head;
      head = start === tail ? end : start;
      return { tail, property, head, isBackward: start !== tail };
    });
  });
  return { paths: paths.slice(0, MOST_PATHS), more: paths.length > MOST_PATHS };
}

/** A map from each of some terms to its best name, if it has one. */
export async function namesOf(terms, snapshot) {
  const labels = await labelling();
  const distinct = [...new Set(terms)];
  const each = distinct.map((_, index) => `{ BIND($term${index} AS ?term) }`).join(" UNION ");
  const rows = await snapshot.select(`SELECT ?term ?name ${labels.named(["?term"], each)}`, {
    ...labels.bindings,
    ...Object.fromEntries(distinct.map((term, index) => [`term${index}`, term])),
  });
  return new Map(rows.map(({ term, name }) => [term, name]));
}
