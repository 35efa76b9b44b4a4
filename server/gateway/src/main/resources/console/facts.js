// Reads one resource's facts, all at one version.

import { labelling } from "./labels.js";
import { storesOf } from "./names.js";
import { valueOf } from "./terms.js";

export const OUTGOING = "$resource ?predicate ?value";
export const INCOMING = "?value ?predicate $resource";

/** Sorting by name looks up the name of every value, so larger groups go by their terms. */
export const MOST_SORTED_BY_NAME = 10_000;

const BY_NAME = "ORDER BY (!BOUND(?name)) LCASE(?name) ?value";
const BY_TERM = "ORDER BY ?value";

export async function openFacts(resource, snapshot) {
  const { named, bindings, predicates: labelPredicates } = await labelling();
  const select = (query, more) => snapshot.select(query, { ...bindings, resource, ...more });

  /** Gives `{ value, name, stores }` for each value that a subquery chooses. */
  async function values({ direction, predicate }, chosen, order) {
    const rows = await select(`SELECT ?value ?name ?graph { ${chosen} GRAPH ?graph { ${direction} } } ${order}`, { predicate });
    const storeOf = await storesOf(rows.map(({ graph }) => valueOf(graph)));
    return [...Map.groupBy(rows, ({ value }) => value)].map(([value, own]) => ({
      value,
      name: own[0].name,
      stores: Map.groupBy(own.map(({ graph }) => valueOf(graph)).sort(), storeOf),
    }));
  }

  const [{ name }] = await select(`SELECT ?name { ${named(["?self"], "BIND($resource AS ?self)")} }`);
  return {
    name,
    labelPredicates,

    /**
     * The predicates of one direction, each with its number of quads. Stores count those by themselves,
     * whereas to count distinct facts they may have to send them all.
     */
    async groups(direction, offset, limit) {
      const counted = `{
        SELECT ?predicate (COUNT(*) AS ?quads) { GRAPH ?graph { ${direction} } }
        GROUP BY ?predicate ORDER BY ?predicate LIMIT ${limit} OFFSET ${offset}
      }`;
      const rows = await select(`SELECT * { ${named(["?predicate", "?quads"], counted)} } ORDER BY ?predicate`);
      return rows.map((row) => ({ ...row, direction, quads: Number(valueOf(row.quads)) }));
    },

    async count({ direction, predicate }) {
      const [{ size }] = await snapshot.select(`SELECT (COUNT(*) AS ?size) { ${direction} }`, { resource, predicate });
      return Number(valueOf(size));
    },

    /** Whichever values of a group come first, which costs the same however many it has. */
    sample: (group, limit) =>
      values(group, named(["?value"], `{ SELECT ?value { ${group.direction} } LIMIT ${limit} }`), BY_NAME),

    page(group, size, offset, limit) {
      const slice = `LIMIT ${limit} OFFSET ${offset}`;
      return size > MOST_SORTED_BY_NAME
        ? values(group, named(["?value"], `{ SELECT ?value { ${group.direction} } ${BY_TERM} ${slice} }`), BY_TERM)
        : values(group, `{ SELECT ?value ?name { ${named(["?value"], group.direction)} } ${BY_NAME} ${slice} }`, BY_NAME);
    },
  };
}
