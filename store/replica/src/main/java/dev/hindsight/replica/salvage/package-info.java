/**
 * Brings back the data of a store that a forced start has fenced. It runs in the operator's
 * process, and reads the replicas' files over the network. Start at {@link
 * dev.hindsight.replica.salvage.Salvage}.
 */
@NullMarked
package dev.hindsight.replica.salvage;

import org.jspecify.annotations.NullMarked;
