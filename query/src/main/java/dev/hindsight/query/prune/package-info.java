/** Decides which shards a request need not go to. A shard is left out only on proof. */
@NullMarked
package dev.hindsight.query.prune;

import org.jspecify.annotations.NullMarked;
