/** One copy of a shard: staging, applying and catching up. */
@NullMarked
package dev.hindsight.replica;

import org.jspecify.annotations.NullMarked;
