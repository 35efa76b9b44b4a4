/** One running node: its roles assembled on one network, and the status that it gives operators. */
@NullMarked
package dev.hindsight.node;

import org.jspecify.annotations.NullMarked;
