/**
 * Turns updates and uploaded files into atomic writes.
 *
 * <p>An update runs in its request's fiber: it gathers its changes against one snapshot, and
 * commits them only if nothing that it read has changed. Files are parsed on worker threads. Every
 * graph that a write touches is checked against the caller's rights before the commit.
 */
@NullMarked
package dev.hindsight.gateway.write;

import org.jspecify.annotations.NullMarked;
