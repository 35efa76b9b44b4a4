/** Messages between nodes, event loops and fibers. */
@NullMarked
package dev.hindsight.wire;

import org.jspecify.annotations.NullMarked;
