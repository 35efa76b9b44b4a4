/**
 * A replica node's end of the kept log, and the messages that members send it. Start at {@link
 * dev.hindsight.ledger.keeper.Keeper}.
 *
 * <p>Every replica node runs one. It is sent the whole log if the node votes for the first shard of
 * a store, and otherwise only its own shards' commits. A keeper never executes an entry.
 *
 * <p>Invariants: it refuses every era below the one that it has promised. After a start it takes
 * nothing until a majority of members name the sender's era. It leaves a history only for one that
 * has replaced it, and then deletes no entry that the new one lacks.
 */
@NullMarked
package dev.hindsight.ledger.keeper;

import org.jspecify.annotations.NullMarked;
