/**
 * Has a gateway's code compiled, and its views filled, before clients need them.
 *
 * <p>{@link dev.hindsight.gateway.warmup.QuerySampler} keeps a sample of the queries that the
 * gateway answers. After a start, {@link dev.hindsight.gateway.warmup.Warmup} replays that sample,
 * a peer's, or queries that it makes up from the data, for as long as a {@code WarmupSchedule}
 * says.
 *
 * <p>Replays go over loopback to a second set of the gateway's parts, which shares only the ledger
 * client, the serving copy and the compiled code with the first. So no code on a query's path asks
 * whether it is a replay, and no count, cache, plan or log of the first set hears of one.
 */
@NullMarked
package dev.hindsight.gateway.warmup;

import org.jspecify.annotations.NullMarked;
