/** What writers and replicas send to replicas. Immutable data, for any thread. */
@NullMarked
package dev.hindsight.writer.protocol;

import org.jspecify.annotations.NullMarked;
