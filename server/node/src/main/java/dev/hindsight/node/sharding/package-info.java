/**
 * Splits shards and moves replicas as disks fill. Replica nodes measure themselves ({@link
 * DiskGauge}), and the first planner that runs ({@link ShardingLoop}) has a {@link Sharder} carry
 * out what a {@link ShardPlan} finds, on a thread of its own. Commands share {@link MoveSteps} and
 * {@link MirrorReplicas}.
 *
 * <p>Invariants: all that must outlive a planner is in the catalog. A step applies only to the
 * layout that it was chosen for, so two planners, or a planner and a drain, cannot both take it. A
 * move adds a voter before it drops one, and drops exactly as many as it has added.
 */
@NullMarked
package dev.hindsight.node.sharding;

import org.jspecify.annotations.NullMarked;
