package dev.hindsight.query.run;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.prune.KeyFilters;
import dev.hindsight.wire.Network;
import java.nio.file.Path;

/**
 * What all runs of one gateway share.
 *
 * @param memory the runs' share of the gateway's
 * @param scratch a folder for temporary files
 */
record Federation(
    Network network,
    Endpoints endpoints,
    QueryEngine.Limits limits,
    Replicas replicas,
    KeyFilters filters,
    MemoryAccount memory,
    Path scratch) {}
