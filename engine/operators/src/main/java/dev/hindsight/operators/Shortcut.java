package dev.hindsight.operators;

/** A way to answer with less work than the query's wording asks for. A run notes those it takes. */
public enum Shortcut {
  /** A join inside EXISTS gave a row no more partners once it had a match. */
  FIRST_MATCHES,

  /** Rows in hand went on in another order than the planned one. */
  REORDERED_JOIN,

  /** A row closed a cycle from the shorter of its lists. */
  SHORTER_LIST,

  /** A cycle was closed by intersecting two lists. */
  INTERSECTION,

  /** Only the sizes of such intersections were taken. */
  INTERSECTION_SIZES,

  /** A cycle was closed at the gateway by intersecting two lists that stores had sent. */
  INTERSECTION_ACROSS_STORES,

  /** Rows that share one end of a pattern had the other tested against its one list. */
  SEMI_JOIN,

  /** The two sides of a cross product were each read once. */
  SIDE_JOIN,

  /** A side that nothing reads became a set of keys, which rows were tested against. */
  SIDE_KEYS,

  /** A join sampled where a path leads, to choose its order. */
  SAMPLED_PATH,

  /** One side of a cross product was fetched from the stores once, and hashed. */
  SIDE_JOIN_ACROSS_STORES,

  /** The first factor of a product across stores was put off until a pattern needed it. */
  LATE_PRODUCT,

  /** Stores merged the rows of keys that nothing reads afterwards. */
  MERGED_KEYS,

  /** Stores got a filter of the values that later patterns allow, and sent no others. */
  FILTERED_IN_STORE,

  /** A star went whole to each of several stores, for the subjects that one alone has. */
  WHOLE_STAR,

  /** A star that was sent whole was joined at the gateway for the subjects that stores share. */
  SHARED_SUBJECTS,

  /** A store sent equal rows once, with their number. */
  COUNTED_PAGES,

  /** Stores aggregated the rows of one step of a join, and sent only their groups. */
  AGGREGATED_IN_STORE,

  /**
   * Groups that stores aggregated had counts of distinct subjects, which only one store each has.
   */
  DISTINCT_IN_STORE,

  /** Another plan gave the answer when rows had begun to multiply in the gateway. */
  PRODUCT_AVOIDED,
  /** Rows that differed only in the start of a path were walked for as one. */
  MERGED_STARTS,

  /** The strongly connected components of a path's edges told which rows it connects. */
  STRONG_COMPONENTS,

  /** One walk from the end that many rows share told which of them a path connects. */
  SHARED_PATH_END,

  /** A path whose end is only tested was followed back from the ends that pass. */
  PATH_TO_GOALS,

  /** The pairs that a path connects were counted without being listed. */
  COUNTED_PATH,

  /** A store sent several levels of a path's edges at once. */
  PATH_READ_AHEAD,

  /** A known value went to a pattern through the BIND that renames its variable. */
  RENAMED_VALUE,

  /** A group that computes the variable which joins it was hashed, and not run for each row. */
  COMPUTED_KEY,

  /** Rows that sort behind those which a LIMIT needs were dropped before the end of their join. */
  CUTOFF,

  /** The pattern that binds the key of such a cutoff ran before dearer steps. */
  SORT_KEY_FIRST,

  /** A store sent only the rows that a LIMIT may need, since no later step drops any. */
  CUTOFF_IN_STORE,

  /** The first groups or distinct rows of an order were joined from the best values of an index. */
  BEST_GROUPS_FIRST,

  /** Groups were counted from the lengths of an index's lists. */
  OBJECT_COUNTS,

  /** Rows that were equal once their unread variables had gone went on as one. */
  MERGED_ROWS,

  /** The solutions of a branch that nothing reads were counted, once for each key. */
  COUNTED_BRANCH,

  /** A branch that nothing reads was followed to its first solution, once for each key. */
  TESTED_BRANCH,

  /** The matches of a pattern were counted without being read. */
  LIST_LENGTHS,

  /** Branches that are read apart were laid side by side, and not multiplied. */
  ZIPPED_BRANCHES
}
