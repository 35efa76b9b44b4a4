/**
 * The writer's side of the commit protocol, and bulk loads. Start at {@link
 * dev.hindsight.writer.Writer}.
 *
 * <p>A small write runs on the event loop that started it. Segments are built on the writer's own
 * threads. A write is reported as not applied only when no copy of it can still commit.
 */
@NullMarked
package dev.hindsight.writer;

import org.jspecify.annotations.NullMarked;
