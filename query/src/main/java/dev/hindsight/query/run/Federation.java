package dev.hindsight.query.run;

import dev.hindsight.query.Endpoints;
import dev.hindsight.query.prune.KeyFilters;
import dev.hindsight.wire.Network;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What all runs of one gateway share.
 *
 * @param heldBytes the memory that large runs hold now
 * @param scratch a folder for temporary files
 */
record Federation(
    Network network,
    Endpoints endpoints,
    QueryEngine.Limits limits,
    Replicas replicas,
    KeyFilters filters,
    AtomicLong heldBytes,
    Path scratch) {}
