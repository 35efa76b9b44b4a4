/**
 * Store tables: each store's shards, in as few parts as fit, as serving copies on replica nodes.
 * Gateways send a fragment to one holder of a part in place of each of its shards.
 *
 * <p>{@link dev.hindsight.copy.parts.StoreTables} is a replica node's side, and {@link
 * dev.hindsight.copy.parts.PartPlacementLoop} a planner's. They meet in the catalog's {@link
 * dev.hindsight.catalog.PartPlacement}s.
 *
 * <p>Invariants: a holder answers only at a version for which its tables are provably exact. Tables
 * are derived data, which no write waits for but a load, and that only for a while. Placement makes
 * before it breaks, and a pause moves nothing. A {@code --no-copy} store's tables are only on nodes
 * that have one of its shards.
 */
@NullMarked
package dev.hindsight.copy.parts;

import org.jspecify.annotations.NullMarked;
