/**
 * One shard on disk: segments, the delta and merges.
 *
 * <p>A shard is a stack of layers: segments, then deltas in memory. The newest layer that mentions
 * a quad, or clears its graph, decides whether the shard holds it. So a write never reads, and any
 * layer may repeat what lies below it.
 *
 * <p>One thread applies changes. Readers take no lock. Flushes and merges run on a shared pool of
 * background threads, and never change what a version holds. Files are written once, and count only
 * when the manifest names them.
 */
@NullMarked
package dev.hindsight.storage;

import org.jspecify.annotations.NullMarked;
