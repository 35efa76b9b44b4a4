/** One running node: its roles assembled on one network, and the status that it gives operators. */
@NullMarked
package dev.hindsight.cli.node;

import org.jspecify.annotations.NullMarked;
