/** One shard on disk: segments, the delta and merges. */
@NullMarked
package dev.hindsight.storage;

import org.jspecify.annotations.NullMarked;
