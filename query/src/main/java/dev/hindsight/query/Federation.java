package dev.hindsight.query;

import java.util.concurrent.atomic.AtomicLong;
import dev.hindsight.wire.Network;
/**
 * What all runs of one gateway share.
 *
 * @param heldBytes the memory that large runs hold now
 */
record Federation(Network network, Endpoints endpoints, QueryEngine.Limits limits, Replicas replicas, KeyFilters filters, AtomicLong heldBytes) {}
