/**
 * Serving copies: one set of compact tables inside a gateway, which answers patterns with no
 * request.
 *
 * <p>{@link dev.hindsight.copy.ServingCopies} is the way in. It keeps one {@code Copy} in service,
 * and now and then builds its successor beside it. A copy's rows come from another gateway's
 * memory, or from the segments that replicas lend. From then on it follows the commit feed. Loads,
 * stores that must be fetched again and further predicates are all staged in the tables, and then
 * applied.
 *
 * <p>Invariant: for each version, a copy names the predicates and stores for which it is exact, and
 * queries read no others from it. Stores share no graph, so their commits can be applied in any
 * order among each other: a store whose commit cannot be applied at once lags alone.
 *
 * <p>A copy is derived data. Any failure in it ends with a new one being built, and with queries
 * asking the stores meanwhile. The feed's thread only ever applies small or staged changes; all
 * that blocks runs on the copies' own threads.
 */
@NullMarked
package dev.hindsight.copy;

import org.jspecify.annotations.NullMarked;
