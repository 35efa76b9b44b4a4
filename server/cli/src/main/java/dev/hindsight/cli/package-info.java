/** The hindsight command: nodes, local clusters and clients. */
@NullMarked
package dev.hindsight.cli;

import org.jspecify.annotations.NullMarked;
